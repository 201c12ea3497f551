# TH5. A real node whose disk has mode 400 cannot write after a stop, since X12's fix

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** For a user other than root, each later start ended at its first write, with `Permission denied`. The tester also saw a
sync change the disk's owner and group, and a deleted disk come back from its `.unsynced` file.

**Cause.** The disk's mode was copied to its journal, which the next boot must open for writing. The owner and group were not copied. And a
disk that had never been synced had only a journal, which matched any missing file.

**Fix.** The journal, the lock and the draft get the disk's owner, group and mode, and their owner's write bit. The draft loses that bit
only after its rename, so a kill never leaves a draft that cannot be opened. If the group cannot be kept, the group's bits are dropped. A
disk's first write creates its file, which costs one sync in the disk's life. Restoring a backup of the last sync still applies the journal,
since that cannot be told from a restart; the manual says to delete it.

**Test.** `a_disk_keeps_its_owner_and_mode_and_the_files_beside_it_can_be_written_again` and
`deleting_a_disk_that_was_never_synced_empties_it`. They were not run without the fix. The tester's script, which failed before, passes.
