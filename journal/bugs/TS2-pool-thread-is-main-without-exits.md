# TS2. Without `allow_exits`, a thread of the blocking pool still became `main`

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** `run` spawned its server, wrote to `tokio::io::stdout()` and returned. The server answered for 10 s, where Linux ends the process at once.

**Cause.** The fixes of [TJ3](TJ3-pool-thread-under-preempt.md) and [TM7](TM7-pool-thread-after-a-write.md) applied only where a node may exit.

**Fix.** A thread with tokio's name is no heir if `run` has left tasks. If it has not named itself yet, it loses that place when it does. TM7's sleep would have done too, but would have added a timer to
the log of every adapter that hands over to a thread. With no tasks left, the pool's job may go on, as it does on Linux while the runtime is dropped. Counting the tasks needs tokio 1.39.
That failed correct nodes, and [TX2](TX2-hand-over-fails-beside-a-task.md) has the rule as it is now.

**Test.** `returns::a_job_of_the_pool_outlives_run_but_keeps_no_task_alive` in the canaries.
[ER7](ER7-last-job-drops-the-server.md) has since changed that rule and its test.
