# TD1. A `TokioNode` that had any thread outlived its `run`

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that gave up after `tokio::fs::read` passed, and one that shut down gracefully did not exit.

**Cause.** The first fix of [M2](M2-main-returns.md) took the latest living thread for the node's `main` whenever no socket was open at the
return. That may be a thread of the blocking pool, and a socket that `run` owned has been closed by then.

**Fix.** `run` hands over only if the main thread has never opened a socket, and started the thread in the same poll in which `run` returns.
An explicit method would be plainer, but every released adapter of this kind would then fail until it was changed. A `run` that starts a
thread, and gives up at once without having opened a socket, cannot be told from one.

**Test.** `returns::`, whose tokio node now uses the blocking pool.
