# F5: The leader keeps the build of a sweep that was deleted during a backup

Status: fixed

**Found by** the tester who checked clients' records, and a tester of the operator's tools.

**How it showed.** The 200 MiB of a deleted build stayed until a restart.

**Cause.** The backup's view kept the files, so the one compaction freed nothing, and no other followed.

**Fix.** Compactions wait while a backup or a peer is reading a snapshot, and one that such a reader overlapped is repeated.

**Test.** `space_comes_back_after_a_backup_and_beside_other_removals`.
