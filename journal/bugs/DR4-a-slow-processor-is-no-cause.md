# DR4. The viewer lists each end of a slow node's work as a fault, and not the slowness

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** Work is built from pauses.

**Left to try.** Tell the two apart. No fix has been tried.

**Case.** `tests/open-bugs/expect DR4`
