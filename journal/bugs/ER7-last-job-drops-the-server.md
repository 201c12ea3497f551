# ER7. A `run` that forgets to wait has its server dropped in silence if its last step starts a thread of the blocking pool

Status: fixed

Found by the tester who found BH1, a model.

The runtime is then dropped, as on Linux, so that the job can finish. A task that was meant to serve ends with it, and the node passes every `never`. If the pool has an idle thread, the tasks are kept
instead, and the job's effects fail `no-escape`.

Class: wrong pass.

**Fix.** The count of the pool's threads is deleted. Where no exit is allowed, tasks are always kept. A node that leaves both a task and a job with an effect now needs `allow_exits`, or must await the job.

**Test.** `returns::a_job_of_the_pool_does_not_hide_a_task_that_run_has_left`, which is the first case with the opposite expectation. It failed without the fix.

The fix left BO1, which is fixed too.
