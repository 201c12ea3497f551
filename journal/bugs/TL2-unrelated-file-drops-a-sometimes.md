# TL2. A word in an unrelated test file turned an unmet `sometimes` green

Status: fixed

**Found by** a tester of the fixes, in K47's.

**How it showed.** A field of another test target had the name of a private helper, whose `sometimes` was then no longer demanded.

**Cause.** The attribute read every file of the folder, and took any mention of the name for a use.

**Fix.** Hearing only the targets that share a file still left the answer to cargo's cache, since a macro cannot watch for a new target. Now [no other user of a helper matters](../finding-sometimes.md), and no other target is read.

**Test.** `a_check_is_demanded_however_the_scenario_may_reach_it` and `known::sometimes`.
