# OF1. `sweep --detach` from outside the package tries no kept regression, and neither it nor `wait` says so

Status: open

**Found by** a tester, a model. Class: a wrong pass.

**Cause.** Only a sweep that is followed gets that note.

**Left to try.** Store it with the sweep. No fix has been tried.

**Case.** `tests/open-bugs/expect OF1`
