# BX4. `restart` and `upgrade` cut the power of a node whose `main` has returned, although `exited` holds for it

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong failure.

**Promise.** real-code.md: "The return of `run` or `main` ends the process". order.md: `restart` "leaves the disk of a node that is down alone". linux.md: an exit "ends only the process: its writes stay visible". `exited`: "the node is down because its process ended by itself".

**How it showed.** A job writes a cache and returns. The scenario, which allows no fault, calls `wait(exited(ada))` and then `restart` or `upgrade`. The second boot lacks the file in 9 of 10 seeds. The log has `exited with status 0`, and then `crashed` and the lost writes. By reading, the reverse is a wrong pass: a stale file in `/run` never meets the next boot.

**Control.** With `sim.allow_exits(None)`, 10 of 10 pass. The same wait holds with and without that call, and nothing asks for it.

**Cause.** BP2's fix leaves such a node `up`. `Sim::restart` chooses `crash` by `should_be_up`, and `World::redeploy` by `up`. This is BI8 for a return.

**Fix.** `restart` and `upgrade` end only the process of a node that has returned.

**Test.** `returns::a_return_has_its_place_in_the_log_and_leaves_the_power_on` in the canaries. It was not run without the fix. The tester's case is right now.
