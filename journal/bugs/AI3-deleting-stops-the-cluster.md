# AI3. Deleting sweeps on a low disk takes every coordinator down, and they stay down

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** Builds filled three disks until a sweep was refused. After three sweeps in ten were deleted, all logged `its disk
failed` for ever.

**Cause.** The storage engine rewrote a quarter of all partly dead files of chunks at once, which outgrew the room. Each opening
began that again. Its merges of tables asked for no room either.

**Fix.** The engine no longer compacts by itself. The store does, and claims the room first. See [the
decision](../compacting-within-the-room.md). A store of an earlier release gets the new settings as it opens, after what a failed
compaction left has been removed.

**Test.** `a_nearly_full_disk_gets_back_the_space_of_builds_that_lie_among_others`, on a store of 0.4.0, and
`tables_that_there_is_no_room_to_merge_stop_no_deletion`. Both failed before.
