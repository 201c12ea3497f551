# BO1. A server that a job of the blocking pool spawns is still dropped in silence (what is left of ER7)

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**Promise.** linux.md: a node that returns "fails `no-escape` if a thread or task that it left behind sends, emits, publishes or writes". ER7: "Where no exit is allowed, tasks are always kept."

**How it showed.** `run` calls `spawn_blocking(|| tokio::spawn(server))` and forgets to wait. 5 of 5 runs pass: the server is dropped and the node stays up, so it would pass every `never`.

**Control.** If `run` awaits the job and then returns, it fails `no-escape`.

**Cause,** by reading. `hosted/tokio_node.rs` reads `num_alive_tasks()` once, at the return, before the job has run. It then drops the runtime, which cancels the later task.

**Fix.** The rule is now that no task is cancelled in silence where no exit is allowed. Once a node has had a thread, its runtime is kept. `main` counts as returned at the first task, or when the pool's last job has ended.
tokio tells of neither without `tokio_unstable`, so `hosted/pool_jobs.rs` watches the pool's threads. A job that uses the runtime's timers or sockets still finds it shut down, as on Linux.
Counting the ids of tasks was rejected, since a job may have a runtime of its own. So was failing every job that outlives `run`, which Linux lets finish.

**Test.** `returns::a_run_that_has_returned_waits_for_its_jobs_and_drops_no_task_in_silence` has ten wrong programs and four right ones, each with a new pool and an old one. It failed without the fix. The first case now passes.

**What is left:** BT2.

That test failed when tokio had the whole workspace's features: `main` stopped waiting while a job was under way. By reading, `test-util` has the end of each job wake the runtime. A first guess, that a thread at the pool's own lock seemed idle, mended nothing.
A wake now ends the wait only if there is a task, or a job is waiting at a futex, as one does that uses the runtime.
