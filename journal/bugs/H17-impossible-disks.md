# H17. A crash left two states that ext4 does not

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A durable file that was moved into a new directory had no name in 21 of 100 crashes. Within one sector, a later append
was kept after a lost one in 30 of 100.

**Cause.** An entry did not need the creation of its directory, and a write did not need the earlier writes to its sector. The disk's own
property test had met the first, and stepped round it by syncing each new directory at once.

**Fix.** A move between directories needs the creation of the directories above it that have no durable name, and the earlier moves of
directories. A kept write needs the earlier writes to its sectors, and those are never torn.

Making every entry need its directory would have been simpler, but a sync of a new directory would then have saved that directory's own
name, and hidden a common missing sync. An operation must be `Copy`, so it names its new ancestors by their first and last inode. Whatever
was created between those two is kept with them, which is lawful.

**Test.** `no_crash_amid_moves_loses_or_doubles_a_durable_file` has lost its workaround, and
`a_sector_never_has_a_later_write_without_an_earlier_one` is new. Neither was run against the old code, on which the tester's two cases
fail.
