# TX2. A `run` that hands over to a thread failed if any task was alive, since TS2's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** With an idle task, a server on `spawn_blocking`, or on a thread called `tokio-main`, failed "went on after its `main` had returned".

**Cause.** [TS2](TS2-pool-thread-is-main-without-exits.md)'s fix took the thread's place away, where Linux ends the tasks and waits for the job. And it took any name that starts with `tokio-` for the pool's.

**Fix.** The runtime is dropped, as it already was where a node may exit, and only tokio's two exact names count. To learn the name, a `run` that has left tasks sleeps for the shortest time before it hands over, which adds a timer
to its log. TS2's dead node is now silent, so it fails at the first wait for it, and not by `no-escape`.

**Test.** `returns::a_job_of_the_pool_outlives_run_but_keeps_no_task_alive`, which now counts the events, and `returns::a_thread_is_the_main_even_if_its_name_is_like_tokios`. They were not run without the fix; they are the tester's cases.
[ER7](ER7-last-job-drops-the-server.md) has since changed that rule and its test.
