# OE1. A replaced machine that comes back under another host name, beside an empty disk and a lagging one, can lose a saved sweep

Status: open

**Found by** a tester, a model. Class: a loss.

**Cause.** A disk is left behind only if it runs in the place where it last ran.

**Left to try.** Name the disk, by a random id, and not its place. No fix has been tried.

**Case.** `tests/open-bugs/expect OE1`
