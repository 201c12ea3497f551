# OE5. While the old process runs, a replacement exits in place of waiting for the others' files

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** It takes their refusal for news of its own replacement.

**Left to try.** Wait, or say which file to mend. No fix has been tried.

**Case.** `tests/open-bugs/expect OE5`
