# BR3. If `ledger` was a link or a mount point, room was measured on the wrong disk

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** With `ledger` linked to a disk of 200 MiB, no sweep was refused. The stores failed for lack of space, nobody led, and `delete` did not work.

**Cause.** The marks, the spare room and the trial write all used the data directory.

**Fix.** They use `ledger` if it lies on another device. The size in a status follows the link.

**Test.** `room_is_measured_and_held_back_on_the_disk_that_a_link_or_a_mount_point_leads_to`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
