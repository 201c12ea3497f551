# TM3. With a large static, sharing made a run 600 times slower, since K13's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** 100 nodes with a table of 256 KiB took 26 s, against 44 ms unshared.

**Cause.** The words that a call had changed were found by searching one list for each member of another.

**Fix.** They are sets now, and are compared only after a call that allocated.

**Test.** None of its own, since it would have to measure time. The tester's case is right.
