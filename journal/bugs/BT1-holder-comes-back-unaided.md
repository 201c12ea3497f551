# BT1. An endless loop now passes if the thread that holds its lock comes back to the lock without a timer

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** yes, 3e6f6a98. At a2b645f4 the `works` program is inconclusive in 12 of 12 runs, and now passes 12 of 12.

**Promise.** real-code.md: a busy node "must go idle by itself within 10 s, or the run does not pass. Being held up by another thread is not going idle." The loop never sleeps or syncs, and goes round many times between two waits, so it is none of the listed exceptions.

**How it showed.** A thread does `loop { drop(LOCK.lock()); yield_now() }`. Another holds the std `Mutex` for a sleep of 20 ms, then is busy for a while without it, and takes it again. That while is 1 ms (`works`), 50 ms (`works-long`), or 50 yields (`yields`).

**Control.** If the holder sleeps for 3 ms between its turns, the run is inconclusive.

**Cause** (by reading). `watch_waiting_work` takes any idleness under held timers as "the work has ended by itself". Here the holder needs no timer to get back to the lock, so the node goes idle with the poller queued at it, every time. The journal rejected "trust one stretch" for this reason, but every stretch ends so here.

**Fix.** A busy holder is held back as a sleeping one is: see [judging work that waits](../stuck-nodes.md#holders-that-are-busy). The cost is that a thread which again and again waits busily for a busy thread that has woken it, or that a timer has woken, needs `allow_busy_nodes`. It makes the same calls as the loop.

**Test.** `busy_holders::only_work_that_ends_without_its_holders_help_passes` in the canaries. All 17 of its loops passed before the fix, and its 17 correct programs pass before and after. The tester's case was run again, and is right.
