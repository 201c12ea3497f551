# EA4. `resume` returns with the node's turn unfinished if the last datagram that waited goes to a closed port, which hides a panic

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**New with 846588e8.** The build before it is right in both cases.

**Promise.** order.md, `resume`: "The node finishes its turn, and then handles every input that waited ... One with a `main` gets a turn even if none did." Its doc comment: "It has handled everything that waited by the time that this returns."

**How it showed.** A threaded node is paused at its event. During the pause a datagram arrives for a port on which it does not listen (a socket that it has closed, or has not bound yet, is enough). After `resume` the rest of its turn has not run, and does not until time passes.
- Wrong failure (`case`): a check straight after `resume` does not see the value that is published just after the event.
- Wrong pass (`panics`): the node panics just after the event, the scenario resumes it and returns, and the run PASSES. By reading, a `crash`, `restart` or `pause` after the `resume` cuts the rest off too.

**Control.** With the datagram sent to the open port, the check holds and the panic is reported. So it is with a `run_for` after the `resume`.

**Cause.** `run_on` (world/halts.rs) calls `forget_resumption`, although with `has_backlog` that activation runs no thread and ends the turn. The refused datagram starts no turn. `Waiting::Resumption`, which used to cover that, now finds `resumption(node)` to be `None` and does nothing (inputs.rs).
Only the kernel's timer at `now` is left, and `resume` does not fire timers. A fix: have `Waiting::Resumption` give a turn whenever the node's latest turn ended with a backlog.

**Fix.** The world notes that the halted thread is held, and gives the node a turn at the end of its backlog if no input has.

**Test.** `halts::the_end_of_the_scenario_hides_no_panic_in_the_rest_of_a_turn` in the canaries. It was not run without the fix. The tester's case is right now.
