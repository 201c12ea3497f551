# DG6. A node that uses `uselocale`, `h_errno` or a droppable mapping can get another verdict on several cores

Status: open

**Found by** a tester, a model. Class: a wrong pass.

**Cause.** All main threads share the C library's thread-locals, and the kernel empties a droppable page at a fork.

**Left to try.** Give each boot those thread-locals, and map such pages as private ones. No fix has been tried.

**Case.** `tests/open-bugs/expect DG6`
