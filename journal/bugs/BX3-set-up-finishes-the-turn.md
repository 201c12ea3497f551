# BX3. `set_up` with a file finishes the turn in silence, so the kill or restart that follows misses its event

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** scenarios.md: "To crash or pause a node at an event, wait for the event and then act: nothing else happens in between. A crash drops the rest of that node's turn". real-code.md: `set_up` "applies from the node's next boot on". order.md lists the actions that catch up, and `set_up` is not among them.

**How it showed.** A node acknowledges and then writes, in one turn. The scenario waits for the acknowledgement, gives the next boot a new configuration file, and kills and restarts the node. The write has happened all the same, so 10 of 10 seeds pass.

**Control.** All 10 fail if the `Setup` has a variable in place of the file, or if `set_up` comes after the `kill`. A scenario that uses `restart` alone has no such place.

**Cause.** `Sim::set_up` (`sim/nodes/mod.rs`) calls `act_between_turns` if the setup has a file. Since BP3's fix the files of a running node only wait for its next boot, so nothing needs that. By reading, it finishes the turn of any node, not only of the one that is set up.

**Fix.** `set_up` no longer catches up.

**Test.** `rest_of_turn::a_new_setup_leaves_the_turn_unfinished` in the canaries. It was not run without the fix. The tester's case is right now.
