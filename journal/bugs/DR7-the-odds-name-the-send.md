# DR7. `branch` and its odds name a delay by the number of its send

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** The label is that of the event before.

**Left to try.** Name the decision's own entry. No fix has been tried.

**Case.** `tests/open-bugs/expect DR7`
