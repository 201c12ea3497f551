# ER7. A `run` that forgets to wait has its server dropped in silence if its last step starts a thread of the blocking pool

Status: open

Found by the tester who found BH1, a model.

The runtime is then dropped, as on Linux, so that the job can finish. A task that was meant to serve ends with it, and the node passes every `never`. If the pool has an idle thread, the tasks are kept
instead, and the job's effects fail `no-escape`. What is left to try is to keep the tasks in both cases, with an upgrade step.

Class: wrong pass. `returns::a_job_of_the_pool_outlives_run_but_keeps_no_task_alive` shows the pass.
