# K5. A missing sync passed if the node wrote much afterwards

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A key that was never synced survived 100 of 100 crashes, once 5,000 short appends to another file had followed it.

**Cause.** To bound the log of a node that never syncs, an operation became durable after 4,096 later ones, synced or not.

**Fix.** Nothing that the node can still see becomes durable without a sync. Only obsolete operations leave the log. An old write, value or
attribute that a later one has undone is forgotten, so a crash always loses it. The old removal of a file whose creation is unsynced too is
made durable, and that file's writes are forgotten. The disk used to free inodes in order of age, which one unsynced key would now block for
good, so it frees those that no unsynced operation concerns.

Three simpler rules were rejected on paper:

- Counting only unsynced operations. The 5,000 appends are unsynced until their one sync.
- Counting for each file. A header is then hidden by the appends to its own file.
- Making the obsolete operations durable. A node that keeps rewriting the same bytes would have them saved.

The cost is that appends which are never synced stay in the log, at roughly 250 bytes each by the sizes of the types, and every sync scans
the log. A node that replaces a file thousands of times without a sync can no longer find an early version after a crash, which removes
lawful outcomes and adds none.

[TD3](TD3-rename-made-durable.md) and [TD7](TD7-syncs-scan-the-log.md) found two faults in this. Removals are now forgotten too, and a sync scans
only its own file's operations.

**Test.** `crashes::later_writes_make_no_earlier_one_durable` in the canaries failed before the fix. The disk's
`a_crash_can_lose_whatever_is_unsynced_however_much_came_later` also bounds the log, and `a_node_that_never_syncs_does_not_grow_its_disk`
keeps its limit.
