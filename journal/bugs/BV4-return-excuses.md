# BV4. The return of `main` now turns red scenarios green: a bad value is excused, and a node with no handler passes the test of a graceful shutdown

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**Caused by the fix** fcb8d6f0 (BP2). Both fail at a2b645f4, and pass now.

**Promise.** linux.md: without `allow_exits` the return "unlike a crash ... excuses nothing". BP2's entry lists "a signal long afterwards drew the status 0 of a graceful shutdown" as fixed, and rejects a real exit because "a server that gives up would have passed".

**How it showed.**

1. `unhealthy`: of two servers, one publishes `healthy = false` and gives up. After a second to settle, `always("healthy", ..).during(5 s)` passes. So does the `never` of the opposite. The scenario allowed no exit and no fault, and nothing tells it that a node is gone.
2. `graceful`: the three lines of real-code.md, `signal(Terminate)`, `wait(exited)` and `Exit::Status(0)`, pass a server that has no handler at all and gave up 4.9 s before the signal. Before the fix the signal killed it, and the status was `Signal(15)`. BP2's own case is red only because it asks `is_up` first.

**Control.** The same servers fail both if they keep running.

**Cause.** `note_return` withdraws the values, and a window over `published` skips a node that has none, exactly as after a crash. `World::signal` drops a signal for a returned node in silence, where `refuse_if_taken_down` refuses one for a node that the scenario took down, and `exited` holds for the old return.

**Fix.** The values are no longer withdrawn. Reading one after the return fails the run, as asking `is_up` does, and so does a signal.

**Test.** `returns::a_return_that_was_not_allowed_excuses_no_value_and_answers_no_signal` in the canaries. It was not run without the fix.
