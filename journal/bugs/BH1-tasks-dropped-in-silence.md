# BH1. A `run` that forgets to wait has its server dropped in silence if it has also started a thread, so it passes every `never`

Status: open

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `linux.md`: a node that returns "fails `no-escape` if a thread or task that it left behind sends, emits, publishes or writes". The one exception is a job for tokio's blocking pool. AA15 rejects a silent drop, since "a node that is meant to serve would pass every `never`".

**How it showed.** `run` starts an idle thread, as a logger or a store does, spawns its server and returns. The server would break a window at 1 s. 5 of 5 runs pass. A thread that has already been joined does it too. Release 0.4.0 fails the node, so this is a regression.
The mirror image, which is not in the script: beside a living task, a last `spawn_blocking` that emits passes if the pool is cold, but fails `no-escape` in 3 of 3 runs after an earlier `tokio::fs::read`, though the manual says that such a job goes on.

**Control.** Without the thread the run fails.

**Cause.** `hosted/tokio_node.rs`, `main`: `threads() == before` takes any thread that was started in the last poll for a job of the pool, and the runtime is then dropped.

Class: wrong pass. It takes an adapter that lacks `pending().await`, and starts a thread after its last wait.
