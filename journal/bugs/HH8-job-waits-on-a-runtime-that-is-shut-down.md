# HH8. A job that is left waiting on its runtime's socket passes, although Linux would wake it with an error

Status: fixed

**Found by** a developer, a model, while fixing BT2. Class: wrong pass.

**How it shows.** `run` returns while a job of the blocking pool is in `block_on(socket.recv_from(…)).unwrap()`, and no datagram ever comes. On Linux the runtime is shut down, and the job panics. Here it waits until the run ends.
A timer that it had set before the return, and that is not due within the run, does the same.

**Cause.** The runtime is kept while jobs are under way, so that no task which they spawn is dropped ([BO1](BO1-job-spawns-the-server.md), [BT2](BT2-datagram-drops-the-server.md)). Such a job makes no call, and its wait looks like one on a channel.

**Fix.** A node that has ever started a task or a thread must declare that it may return, and is refused with those words until it does. Its runtime is then dropped as on Linux, so the job panics. See [the new rules](../busy-time-and-returns.md).

**Test.** The way `job-waits-on-a-socket` of `returns::a_declared_return_does_what_it_does_on_linux` in the canaries.
