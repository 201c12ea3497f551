# TD1. A `TokioNode` that had any thread outlived its `run`

Status: limit

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that gave up after `tokio::fs::read` passed, and one that shut down gracefully did not exit.

**Cause.** The first fix of [M2](M2-main-returns.md) took the latest living thread for the node's `main` whenever no socket was open at the
return. That may be a thread of the blocking pool, and a socket that `run` owned has been closed by then.

**Fix.** `run` hands over only if the main thread has never opened a socket, and started the thread in the same poll in which `run` returns.
Since then it also does not hand over if it has read the disk after starting the thread, which is how a `main` learns that its key file is missing or damaged.

**What is left** is a `run` that starts a thread and then gives up for a reason that it has without asking, such as its configuration. It makes the same calls, in the same order, as the documented adapter for a blocking `main`,
so no rule can tell them apart. Requiring an explicit `link.hand_over()`, or ending the node at every return, tells them apart only by failing every adapter that has been written: with the second, the canaries' three tests of adapters failed. The `discv5` example with workers is one too, and 0.3.0's manual promises that they work.

**Test.** `returns::`, whose tokio node now uses the blocking pool, and `returns::a_run_that_gives_up_after_reading_the_disk_has_not_handed_over`.
