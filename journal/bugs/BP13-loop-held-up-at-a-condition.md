# BP13. An endless loop passes if it is now and then held up at a condition variable

Status: fixed

**Found by** a tester of hosting, a model, from an earlier tester's lead. Class: wrong pass.

**How it showed.** A worker polls and yields for ever. Another thread closes a gate for 2 ms in every 100, at which the worker waits with `Condvar::wait_while`. 3 of 3 runs passed.

**Cause.** Only a wait for a known lock was suspect.

**Fix.** That of BL1: see [judging work that waits](../stuck-nodes.md#work-that-waits).

**Test.** The lock `condition` of `held_up_loops::a_loop_that_other_threads_hold_up_never_passes` in the canaries, which failed before the fix. The tester's case was run again, and is right.
