# BA2. The bytes of a failed sync outlast a loss of power if the process has ended first

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** disk.md: after a failed sync, "the bytes that it should have written stay visible but never become durable". After a kill, "the next boot can read what a later loss of power takes away".

**How it showed.** `failed-bytes-outlast-power.sh`. A node appends, gets `EIO` from its sync, and exits. The scenario calls `sim.crash` and `sim.restart`. The file still has the failed bytes, in every seed.
So a test of recovery from that loss passes without having met it. `sim.kill` in place of the exit does the same, and the next boot itself reads the bytes.

**Control.** If the node writes to an unrelated file before it exits, the bytes are gone. They are gone too if the power is cut while it is up.

**Cause.** `World::crash` in `seedbed-sim/src/world/actions.rs` cuts the power of a down node's disk only if its log has unsynced operations. A failed sync takes its operations out of that log,
so nothing resets the visible tree. By reading, `relocate` and `upgrade` of a node that is down have this too.

Class: wrong pass, or wrong failure. Trigger: a failed sync, an exit or a kill, and a scripted loss of power.

**Fix.** A crash always cuts the disk's power, whether or not the node is up.

**Test.** `power_takes_the_bytes_of_a_failed_sync_from_a_node_that_is_down`.
