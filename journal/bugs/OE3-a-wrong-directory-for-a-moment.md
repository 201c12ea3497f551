# OE3. After all coordinators have started on a wrong, empty directory, their true data is refused

Status: open

**Found by** a tester, a model. Class: a stall or a crash.

**Cause.** A process takes a rank before it has rejoined, and that rank leaves a disk behind.

**Left to try.** Let a blank process take no rank while every peer is blank. No fix has been tried.

**Case.** `tests/open-bugs/expect OE3`
