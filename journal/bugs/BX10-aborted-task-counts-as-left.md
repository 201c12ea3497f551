# BX10. A correct `run` that has aborted its tasks fails `no-escape` if its last write to a `tokio::fs::File` is still under way

Status: fixed

**Found by** a tester of hosting, a model. Class: wrong failure.

**Promise.** linux.md: "If `run` leaves no task, the jobs that it has given to tokio's blocking pool go on, as on Linux."

**How it showed.** A client keeps a heartbeat in a `JoinSet`, ends with `file.write_all(..).await`, and returns. Dropping the set aborts the task, so none can run again. The run fails with "a node went on after its `main` had returned". `JoinHandle::abort` and a `spawn_blocking` of the node's own do the same.

**Control.** It passes without the task, or with `tasks.shutdown().await`.

**Cause.** `keeps_runtime` (`hosted/tokio_node.rs`) reads `num_alive_tasks` before the runtime has polled the aborted task, which still counts. Its `yield_now` comes only if there is no task.

**Fix.** The rule is that a job which is computing or at the disk finishes before any task is judged, as on Linux. `main` blocks meanwhile, so no task runs. It waits a second at most, so that an endless job hides no task.
The return is seen up to a millisecond after the last job's end. A job that sleeps or waits for a channel is left as [LR1](LR1-aborted-task-beside-a-waiting-job.md).

Polling the runtime once before counting was rejected. A task that is not aborted would then act before the return, and pass.

**Test.** `last_acts::a_last_write_outlives_aborted_tasks` and `a_job_at_the_disk_finishes_before_the_tasks_that_are_left_are_judged` in the canaries. Both failed without the fix. The tester's case is right now.
