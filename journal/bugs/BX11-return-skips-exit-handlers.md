# BX11. Without `allow_exits`, a return of `main` is shown as an exit with status 0, but runs no exit handler, thread-local destructor or flush

Status: fixed

**Found by** a tester of hosting, a model. Class: wrong pass.

**Promise.** real-code.md: "The return of `run` or `main` ends the process". linux.md: "An exit runs the node's `atexit` handlers and flushes its C streams", and the destructors of thread-locals are simulated. `no-panic` sees every panic.

**How it showed.** A job returns, the log says `exited with status 0`, and `wait(exited(ada))` holds.

1. `panics`: a thread-local of the main thread panics in its `Drop`. The run passes.
2. `writes`: a correct job leaves a C stream for `exit` to flush. Its file is empty, and the run fails. An `atexit` handler that writes a file does not run either.

**Control.** With `sim.allow_exits(None)`, the first fails `no-panic` and the second passes.

**Cause.** `exit::prepare` (`seedbed-host/src/entry/exit.rs`) returns at once unless an exit is allowed. Since BP2's fix the scenario is told of an exit all the same.

**Fix.** The rule is that every return of `main` or `run` does what `exit` does before the scenario is told of it. A tokio runtime that is kept, to see whether its tasks were meant to serve, moves to a new thread first.
On the main thread its tasks would find their thread-locals destroyed, and tokio its own.

It costs that thread, and the tasks see new thread-locals. A thread that is left behind now runs after the exit handlers, which on Linux it could do only for a moment.
The kept tasks are still not dropped, which is [LR2](LR2-kept-task-is-never-dropped.md).

**Test.** `last_acts::a_return_runs_exit_handlers_and_destructors_and_flushes_streams` in the canaries has four acts for each of six ways to return. It failed without the fix. The tester's case is right now.
