# OA3. A branch's file lacked the limit that the branch needed

Status: fixed

**Found by** a tester, a model. Class: a reported failure that did not replay.

**Cause.** It had the limits of the file from which it grew.

**Fix.** It has those under which it was executed.

**Test.** `a_branch_keeps_the_limits_that_it_was_given`, which failed before.
