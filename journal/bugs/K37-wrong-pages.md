# K37. Five statements in the manual were wrong

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading.

**Cause.** The code changed and the pages did not.

**Fix.** They now say that `damage` corrupts datagrams and `cx.send` has a limit, that a run goes on after a failure, and where the
reference node departs from the specification. The findings no longer count six defects. The README is to say that its first command needs
Landlock or root.

**Test.** None.
