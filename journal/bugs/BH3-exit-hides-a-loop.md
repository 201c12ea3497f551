# BH3. An endless loop passes if its node exits

Status: open

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `stuck-nodes.md`: "Only going idle acquits a node", and "Every boot is examined when it ends". `linux.md`: "A node that is not idle when it is stopped, or when the run ends, runs on apart from the run". The manual does not say that an exit is exempt, though its table lets a node pass that ends by itself while it is run on.

**How it showed.** A thread yields for 30 s, or spins for 5 s, in a loop with no way out. The scenario then tells the node to shut down, and `main` calls `exit(0)`. 5 of 5 and 2 of 2 runs pass. If `main` panics instead, the failure that is shown first is the panic; whether a listed panic hides the loop was not tried.

**Control.** If the node is killed at that moment, the run does not pass.

**Cause.** `local_nodes.rs`, `examine`: `fate if has_ended => fate` ignores `is_busy`. The generated test leaves out those two stops, with `&STOPS[..9]`.

Class: wrong pass, or at least an unlisted limit. It takes a graceful shutdown.
