# OE2. A replaced machine whose data is still 0.6.0's can lose a saved sweep in the same way

Status: open

**Found by** a tester, a model. Class: a loss.

**Cause.** That format does not say where it last ran.

**Left to try.** Give it a rank of 0 in its present place when it is opened. No fix has been tried.

**Case.** `tests/open-bugs/expect OE2`
