# DK8. On a full disk, `branch` exits 1 without saying that a branch failed

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** It returns the error before the branch is told.

**Left to try.** Exit with the worst status, as `run` does. No fix has been tried.

**Case.** `tests/open-bugs/expect DK8`
