# BO1. A server that a job of the blocking pool spawns is still dropped in silence (what is left of ER7)

Status: open

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**Promise.** linux.md: a node that returns "fails `no-escape` if a thread or task that it left behind sends, emits, publishes or writes". ER7: "Where no exit is allowed, tasks are always kept."

**How it showed.** `run` calls `spawn_blocking(|| tokio::spawn(server))` and forgets to wait. 5 of 5 runs pass: the server is dropped and the node stays up, so it would pass every `never`.

**Control.** If `run` awaits the job and then returns, it fails `no-escape`.

**Cause,** by reading. `hosted/tokio_node.rs` reads `num_alive_tasks()` once, at the return, before the job has run. It then drops the runtime, which cancels the later task.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BO1/job-spawns-the-server.sh`.
