# TI5. A true fix fails its shrunk schedule at the next line, if no time passes between two checks

Status: fixed

**Found by** a tester of the simulator's core.

**How it showed.** The first of two `check_eq` shrank from 41 nodes to 2, and the second needed three peers. All 10 files failed on the fix.

**Cause.** A failure was excused by the nodes that were left out only if it came at a later time than the schedule's own.

**Fix.** It is later too if the log shows that the schedule's own check has held once more than it had at the failure. That also covers a fix which gets there sooner. Accepting the same instant alone would have excused an earlier line, before the own check was judged.

**Test.** `edits::a_fix_may_end_a_wait_sooner_and_fail_a_check_of_the_same_instant_for_want_of_nodes`. The tests were not run without the fix. The tester's scripts were wrong before it, and are right now.
