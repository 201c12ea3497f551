# LA3: A coordinator goes on acknowledging after an old copy is written over its files

Status: fixed

**Found by** a developer, as a lead left by [F9](F9-emptied-while-running.md).

**How it showed.** `cp -r` of an old copy onto an open store keeps every inode, which was all that the store checked. In a test, the
store then took further writes. A restart would have found damage or the old data, so the disk was bad while it counted as a copy.

**Cause.** Nothing compared the files' contents with what had been written.

**Fix.** The store knows the size of each batch, and so where it ends in the journal. After writing one it reads that end, and then
checks that the end of the one before is still there. Before each acknowledgement, after each sync of the state and twice a second, it also
checks that each tree's `current` file names the manifest that is in memory, and that no journal has appeared which it did not make. A
difference is damage: the data is set aside and copied from a peer, and a lone coordinator exits. Two such disks therefore stall.

A token file, written at each start, was considered first. A copy may reach the token, and the journal only after the store has reopened.
Times of modification fail too, since a copy that lands during a sync cannot be told from the store's own write.

A write of the log costs three more small reads and one small file; one of the state costs two reads. The time was not measured. A table that
is overwritten by itself is still found only by a read or a start, like any other damage.

**Test.** `a_store_that_is_overwritten_in_place_acknowledges_nothing_more` and
`an_idle_coordinator_that_is_overwritten_with_an_old_copy_copies_a_peers_data`. Both fail without the checks.
