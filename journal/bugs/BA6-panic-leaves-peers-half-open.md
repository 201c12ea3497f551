# BA6. A panic cuts the node's power, so a known panic turns its correct TCP peer red

Status: fixed

**Found by** a tester of the simulator's core, a model, from an earlier tester's lead.

**Promise.** failures.md: listing a group keeps "the tests green while a bug waits for its fix". faults.md: a node "uses TCP as it does on Linux", and at a kill or an exit "Its socket is closed".

**How it showed.** `panic-leaves-peers-half-open.sh`. Bob's main thread panics while he has a connection to Ada, and that panic is listed as known. No fault is allowed. Ada's read has not ended after 600 s,
so the scenario's wait fails in 10 of 10 runs, and the command exits 100. The report does say that this "may be only an earlier failure's damage". On Linux the end of a process closes its sockets.

**Control.** If Bob calls `exit(101)` in that place, 10 of 10 pass.

**Cause.** `World::fail_in_turn` in `seedbed-sim/src/world/failures.rs` calls `crash`, where a node that is not ours gets `exit`. By reading, the panic also loses unsynced writes that Linux would keep.

Class: wrong failure. Trigger: plain use, with a known panic in a node that uses TCP.

**Fix.** A panic ends only the process, as a kill does. Its sockets are closed, and its unsynced writes stay visible.

**Test.** `a_panic_ends_only_the_process`.
