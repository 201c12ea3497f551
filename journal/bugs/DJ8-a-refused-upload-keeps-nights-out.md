# DJ8. On a low disk, a refused night's build keeps other nights out for an hour

Status: open

**Found by** a tester, a model. Class: a stall or a crash.

**Cause.** Collecting hastens only below a lower mark.

**Left to try.** Use one mark, and count the build before its upload. No fix has been tried.

**Case.** `tests/open-bugs/expect DJ8`
