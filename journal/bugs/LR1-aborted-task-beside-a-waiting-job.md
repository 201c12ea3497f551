# LR1. An aborted task counts as left behind beside a job that sleeps or waits (what is left of BX10)

Status: open

**Found by** the developer of the fix of [BX10](BX10-aborted-task-counts-as-left.md), a model. Class: wrong failure.

**How it shows.** `run` aborts its tasks and returns while a job of the blocking pool sleeps, waits for a channel or a socket, or needs over a second. The job's next write fails `no-escape`. So does a write by the `Drop` code of an aborted task.
Awaiting the aborted tasks, or `allow_exits`, makes it pass.

**Cause.** tokio counts an aborted task until it has polled it, and without `tokio_unstable` does not say whether a poll ran a task or dropped it.

**Fix.** None has been built. Holding the tasks back for such a job would hide a forgotten server behind a job that never ends, and stall one that waits for a task to be dropped.

**Test.** Expected to fail: `tests/open-bugs/LR1/aborted-task-beside-a-waiting-job.sh`.
