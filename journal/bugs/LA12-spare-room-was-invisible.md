# LA12: The room that is held back for deletions could not be seen

Status: fixed

**Found by** a rerun of the case of [L4](L4-full-follower-stops-purging.md), and a tester's review of its mended copy. [K55](K55-waits-that-need-an-operator.md)'s fix caused it.

**How it showed.** The case sizes a disk by adding up its files, and asked for less than was in use. An operator would likewise find up to 128 MiB missing from `du`, the status and `seedbed_disk_bytes`.

**Cause.** The file had no name, so that it would not be copied, damaged or measured with the data.

**Fix.** It is `spare-room/zeros` in the data directory. Closing the store empties it, and so does opening it after a kill. So a disk that fills after a crash has that room too. The
cost is that a copy of a running or killed coordinator's directory has those zeros.

It was first created only when room was taken, which left a name that was not synced, and a test of durability failed. It is now created with the store. It then lay
in the data directory itself, where the case of F9 expects only directories, as an operator's script may.

**Test.** `the_room_that_is_held_back_shows_in_the_data_directory_and_never_outlasts_its_store`.
