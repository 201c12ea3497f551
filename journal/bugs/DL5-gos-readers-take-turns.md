# DL5. On a slow processor, Go's readers of one socket take turns

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** The work is paid while Go holds the descriptor's lock.

**Left to try.** Charge it once that lock is released. No fix has been tried.

**Case.** `tests/open-bugs/expect DL5`
