# BV7. A file that `write_file` writes after one of the node's own can be the older of the two

Status: fixed

**Found by** a tester of the fixes, a model. Class: small.

**Left by the fix** d1fb36a8 (BP7). It was wrong before too, by a day.

**Promise.** disk.md: `write_file` "dates its file by the node's calendar".

**How it showed.** A node writes a cache and emits an event. At that event, the scenario writes the source. The node rebuilds if `source >= cache`, which is safe on Linux with any granularity. Here the source is *older* than the cache, so the node never reads it. A node that would panic on the damaged source passes, as in BP7.

**Control.** With 1 ms between the event and `write_file`, the node reads it, and the run fails.

**Cause.** `World::calendar` (`world/disks.rs`) leaves out the node's lead of up to 0.9 ms, which the kernel's stamps have. Only a *replaced* file is kept from going back.

**Fix.** The world asks each boot for its lead, and adds that of the latest, even while the node is down.

**Test.** `rest_of_turn::a_written_file_is_dated_between_the_nodes_own` in the canaries, which failed without the fix. The tester's case is right now.
