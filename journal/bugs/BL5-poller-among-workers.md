# BL5. A worker that polls a lock for ever passes if two siblings that run the same function sleep under that lock

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Promise.** real-code.md: a busy node must go idle by itself within 10 s, or the run does not pass. journal/stuck-nodes.md rejects acquitting a thread because the holder runs the same code, as "a guess".

**How it showed.** Three threads run one function. Two hold a mutex for 2 ms at each tick of 50 ms. The third has no job, and locks, unlocks and yields for ever: it never sleeps, and burns a core for 92% of the time. All of seeds 0..4 pass.

**Control.** With only one working sibling the run does not pass.

**Cause** (by reading). `Rests::look` marks the queue (lock, backtrace) as restful once any thread has gone from it to rest with the lock. The second sibling does so. From then on the poller is ignored at that queue, although it goes back to work every time.

**Fix.** Queues are no longer marked, and no thread vouches for another: see [judging work that waits](../stuck-nodes.md#work-that-waits). A node with such a thread is run on for up to 12 s.

**Test.** `held_up_loops::a_loop_that_other_threads_hold_up_never_passes` in the canaries, of whose 44 generated loops 31 passed before the fix. The tester's case was run again, and is right.

**Found since:** BT1.
