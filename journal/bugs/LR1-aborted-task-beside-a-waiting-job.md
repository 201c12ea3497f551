# LR1. An aborted task counts as left behind beside a job that sleeps or waits (what is left of BX10)

Status: fixed

**Found by** the developer of the fix of [BX10](BX10-aborted-task-counts-as-left.md), a model. Class: wrong failure.

**How it shows.** `run` aborts its tasks and returns while a job of the blocking pool sleeps, waits for a channel or a socket, or needs over a second. The job's next write fails `no-escape`. So does a write by the `Drop` code of an aborted task.
Awaiting the aborted tasks, or `allow_exits`, makes it pass.

**Cause.** tokio counts an aborted task until it has polled it, and without `tokio_unstable` does not say whether a poll ran a task or dropped it.

**Fix.** A node that has ever started a task or a thread must declare that it may return, and is refused with those words until it does. Its runtime is then dropped as on Linux, so this node passes. See [the new rules](../busy-time-and-returns.md).

**Test.** The way `aborted-task-beside-a-job` of `returns::a_declared_return_does_what_it_does_on_linux` in the canaries.
