# BL7. An endless loop passes if another thread exits while it holds the lock that the loop polls

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Promise.** real-code.md: a node that is busy "when one of its threads exits, must go idle by itself within 10 s, or the run does not pass" (BH3).

**How it showed.** A thread locks, unlocks and yields for the whole 3 s of its boot. On a command, `main` locks the same state, saves it and calls `process::exit(0)` with the guard still in scope. Seeds 0..4 pass.

**Control.** If the guard is dropped just before the exit, the run does not pass.

**Cause** (by reading). The exiting thread is suspended for good with its lock, so the loop stops at that lock when it is run on. No timer is left, so `run_until_idle` returns `Idles` although `held_up_work` is `Some`. The rule of 12 s without work is met only because the examination froze the holder.

**Fix.** The threads that are left are no longer run on. The boot is tried in another execution, from before the exit: see [judging work that waits](../stuck-nodes.md#work-that-waits). That costs one more partial execution for each such exit.

**Test.** `held_up_loops::a_loop_that_other_threads_hold_up_never_passes` in the canaries, of whose 44 generated loops 31 passed before the fix. The tester's case was run again, and is right.

**Found since:** BT10 and BT13, which this fix caused.
