# BI8. `upgrade` cuts the power of a node that has already exited cleanly, so its next version lacks its files

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** faults.md: "An upgraded node keeps its disk" (P153). `Sim::upgrade` "Restarts a node as the next version", and a restart "leaves the disk of a node that is down alone" (order.md). After an exit, writes stay visible (P160).

**How it showed.** This is the usual rolling upgrade: `SIGTERM`, a wait for the exit, and `sim.upgrade`. The new version does not find the file that the old one wrote, in 14 of 20 seeds.
The log has a second `crashed`, and "lost its unsynced writes". So no script can upgrade a node without a loss of power.
By reading, the reverse is a wrong pass: the old version's stale files in `/run`, and its ports in `TIME_WAIT`, never meet the new one.

**Control.** With `sim.restart` in its place, 20 of 20 pass.

**Cause.** `World::redeploy` (`world/redeployments.rs`) calls `crash` through `take_down`, whether or not the node is up.

**Fix.** The scenario's upgrade of a node that is down leaves its power on, as its restart does.

**Test.** `an_upgrade_leaves_the_disk_of_a_node_that_is_down_alone` in `seedbed-sim`, which failed before the fix. The tester's case is right now.
