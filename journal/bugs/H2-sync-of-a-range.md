# H2. A sync of one range made the whole file durable

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node changed a header and some data, and synced only the data, by `msync` or by a write with `O_DSYNC`. No crash lost
the header. ext4 lost it in 50 of 50 cuts.

**Cause.** A sync named an inode and had no range. An `msync` over two files synced the whole disk.

**Fix.** A sync has a `SyncScope`, which may be the pages that hold some bytes of a file. `msync` starts one for each mapping in its range,
and waits for all. `copy_file_range` into a file with `O_SYNC` now syncs what it wrote, which is one row of H16.

A partial sync makes operations durable out of their order. Writes to different pages commute, but a truncation does not. If it is left out,
it later cuts the synced bytes. If it is taken, an earlier write beyond it is later applied on top, and brings back what was cut. So a
partial sync takes the file's attributes, and the writes that a truncation has cut. Nothing was timed.

**Test.** `crashes::a_sync_of_a_range_leaves_the_rest_of_the_file_unsynced` and `a_write_that_syncs_itself_syncs_no_other` in the canaries
failed before the fix. The disk's `a_sync_keeps_what_was_visible_whatever_was_pruned_or_synced_in_part` mixes random writes, truncations and
partial syncs.
