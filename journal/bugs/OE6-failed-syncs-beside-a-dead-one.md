# OE6. With one coordinator of three dead, a moment of failed syncs on another stalls the cluster

Status: open

**Found by** a tester, a model. Class: a stall or a crash.

**Cause.** That one must rejoin, which needs both peers since nobody is retired.

**Left to try.** Let a process that has kept its memory reopen its store without rejoining. No fix has been tried.

**Case.** `tests/open-bugs/expect OE6`
