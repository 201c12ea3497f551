# DJ4. A nearly full disk of the leader's makes the cluster refuse a night

Status: open

**Found by** a tester, a model. Class: a stall or a crash.

**Cause.** The leader makes way only below a lower mark.

**Left to try.** Use one mark of free room. No fix has been tried.

**Case.** `tests/open-bugs/expect DJ4`
