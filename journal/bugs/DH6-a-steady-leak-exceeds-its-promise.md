# DH6. Under the full kit, a steady leak may exceed its promise by half

Status: open

**Found by** a tester, a model. Class: a wrong pass.

**Cause.** The largest of three steps is forgiven, even if all are equal.

**Left to try.** Forgive only what it has beyond the next largest. No fix has been tried.

**Case.** `tests/open-bugs/expect DH6`
