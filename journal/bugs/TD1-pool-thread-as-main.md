# TD1. A `TokioNode` that had any thread outlived its `run`

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that gave up after `tokio::fs::read` passed, and one that shut down gracefully did not exit.

**Cause.** The first fix of [M2](M2-main-returns.md) took the latest living thread for the node's `main` whenever no socket was open at the
return. That may be a thread of the blocking pool, and a socket that `run` owned has been closed by then.

**Fix.** Two more guesses followed: no socket ever opened, and no reading of the disk. A `run` that gave up for its configuration still made the same calls as an adapter for a blocking `main`.
So the hand-over is deleted, with all that the kernel recorded for it. A return always ends the node, and such an adapter joins its thread, which works with earlier releases too.
One that does not fails `no-escape`, with that advice.

**Test.** `returns::a_run_that_starts_a_thread_and_gives_up_at_once_has_ended`.
