# NC6. A `BlockingNode` that spawns tasks may return undeclared

Status: fixed

**Found by** a tester of [the new rules for loops](../busy-time-and-returns.md), a model. Class: wrong pass.

**How it showed.** `main` builds a `current_thread` runtime, spawns its server and returns. Only a `TokioNode` was asked about tasks.

**Fix.** Both kinds of node share one check. tokio numbers the tasks of all a boot's runtimes.

**Test.** `hidden_loops::a_main_that_has_spawned_a_task_on_its_own_runtime_must_declare_its_return` in the canaries. It was not run without the fix. The tester's cases were run again.
