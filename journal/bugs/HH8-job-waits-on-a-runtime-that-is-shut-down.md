# HH8. A job that is left waiting on its runtime's socket passes, although Linux would wake it with an error

Status: open

**Found by** a developer, a model, while fixing BT2. Class: wrong pass.

**How it shows.** `run` returns while a job of the blocking pool is in `block_on(socket.recv_from(…)).unwrap()`, and no datagram ever comes. On Linux the runtime is shut down, and the job panics. Here it waits until the run ends.
A timer that it had set before the return, and that is not due within the run, does the same.

**Cause.** The runtime is kept while jobs are under way, so that no task which they spawn is dropped ([BO1](BO1-job-spawns-the-server.md), [BT2](BT2-datagram-drops-the-server.md)). Such a job makes no call, and its wait looks like one on a channel.

**Fix.** None has been built. Shutting the runtime down brings BO1 back, since tokio tells of a task that it drops only with `tokio_unstable`.

**Test.** Expected to fail: `tests/open-bugs/HH8/job-waits-for-good.sh`.
