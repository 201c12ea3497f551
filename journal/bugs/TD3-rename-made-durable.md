# TD3. A missing sync of a directory passed if many files followed

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A key that was saved twice by rename survived 20 of 20 crashes, once 2,500 scratch files had come and gone.

**Cause.** The first fix of [K5](K5-old-write-survives.md) made the removal of an unsynced file durable. A rename over such a file is one,
and it also gives a name that is still visible.

**Fix.** Nothing is made durable any more. The changes that named a file which came and went are forgotten, if every name ends the same
without them. Files with two names, exchanged files and directories that are still in use stay in the log.

**Test.** `forgetting_files_that_came_and_went_changes_neither_a_sync_nor_a_total_loss`.
`a_crash_can_lose_whatever_is_unsynced_however_much_came_later` now finds the replaced file's old bytes, where it had accepted an empty
file.
