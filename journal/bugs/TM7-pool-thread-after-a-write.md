# TM7. A thread of the blocking pool became `main` after a write

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that wrote to `tokio::io::stderr()` and gave up did not exit.

**Cause.** tokio's writes return before the pool has run, so the thread did not yet have the name that
[TJ3](TJ3-pool-thread-under-preempt.md)'s fix looks for.

**Fix.** Before it hands over, a node that may exit sleeps for the shortest time, which lets the thread start.

**Test.** `returns::a_thread_of_the_pool_delays_no_exit`, with its second node. It was not run without the fix.
