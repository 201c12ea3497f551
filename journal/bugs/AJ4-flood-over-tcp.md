# AJ4. A flood over TCP is no runaway

Status: fixed

**Found by** a tester of the simulated network.

**How it showed.** A node that sent 20,000 segments at one instant, with a bound of 1,000, passed 60 of 60 runs.

**Cause.** Segments left by a path of their own, which did not count them.

**Fix.** Each dial and each segment of bytes counts. What a machine sends in reply, or sends again, does not, since a peer or a fault causes that.

**Test.** `a_flood_of_writes_is_a_runaway` and `a_flood_of_dials_is_a_runaway` failed without the fix. `what_a_machine_sends_again_is_no_runaway` is the converse.
