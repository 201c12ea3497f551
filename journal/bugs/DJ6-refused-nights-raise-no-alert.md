# DJ6. Nights are refused for room before the alert fires

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** The gauge uses a lower mark.

**Left to try.** Use one mark of free room. No fix has been tried.

**Case.** `tests/open-bugs/expect DJ6`
