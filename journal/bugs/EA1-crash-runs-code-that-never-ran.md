# EA1. A node that is crashed at an event fails `no-panic` for an error that it never lived to see

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**New with 846588e8.** It passed before.

**Promise.** order.md: `crash` "drops the rest of the node's turn"; "A crash of a node that is not paused first runs the rest of its code, *without effects*, so that it hides no panic."

**How it showed.** `wait(event)`, `reset_connections(ada, bob)`, `crash(ada)` (or `kill`, `restart`, `wipe`). The node's next statement is `stream.write_all(..).unwrap()`. The run fails `no-panic` with ECONNRESET on every seed.
That panic is in no possible history: either the node wrote before the reset, with success, or it was dead. The same goes for `fill_disk` and then `kill` (ENOSPC; the earlier code refused that as `checks-complete`), and by reading for failed sends and a skew.

**Control.** Without the reset it passes. With `pause(ada)` before the same two lines it passes.

**Cause.** `run_out_before_crash` (world/halts.rs) runs the rest of the code under the conditions *after* the scenario's actions at that point, and `judge_turn` holds its panic against the node.
A fix might skip the running out (or ignore its panic) once an action has changed what the halted node would meet, as for a paused node.

**Fix.** The rest is not run once the scenario has reset the node's connections, or changed its disk or its impairments, at that point. The node is then only examined for being stuck, as a paused one is.

**Test.** `halts::a_node_never_meets_a_fault_that_comes_with_its_crash` in the canaries. It was not run without the fix. The tester's case is right now.
