# BH3. An endless loop passes if its node exits

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `stuck-nodes.md`: "Only going idle acquits a node", and "Every boot is examined when it ends". `linux.md`: "A node that is not idle when it is stopped, or when the run ends, runs on apart from the run". The manual does not say that an exit is exempt, though its table lets a node pass that ends by itself while it is run on.

**How it showed.** A thread yields for 30 s, or spins for 5 s, in a loop with no way out. The scenario then tells the node to shut down, and `main` calls `exit(0)`. 5 of 5 and 2 of 2 runs pass. If `main` panics instead, the failure that is shown first is the panic; whether a listed panic hides the loop was not tried.

**Control.** If the node is killed at that moment, the run does not pass.

**Cause.** `local_nodes.rs`, `examine`: `fate if has_ended => fate` ignores `is_busy`. The generated test leaves out those two stops, with `&STOPS[..9]`.

Class: wrong pass, or at least an unlisted limit. It takes a graceful shutdown.

**Fix.** After an exit, a return from `main` or a panic, the other threads are run on if any has work in hand. One that stays busy makes the run inconclusive, since it may be waiting for the thread that has gone.
A thread that exits has itself left its loop. That it was a runtime with an endless task cannot be seen, since a poller that has had its last command makes the same calls.

**Test.** `stuck_nodes::neither_a_lock_nor_an_exit_hides_a_loop` in the canaries, which failed before the fix. The tester's case is right now.

**Since replaced by the fix of** BL7 and FR1.
