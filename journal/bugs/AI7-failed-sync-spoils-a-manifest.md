# AI7. A second of failed syncs spoils a manifest, and a lone coordinator never starts again

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** Syncs failed for a second during a compaction. The coordinator then exited with `v27 is missing or corrupt`, at
every start.

**Cause.** lsm-tree renames `current` and then syncs it. If that fails, it goes on with the earlier manifest. Its next thread writes
the same number again, in place, and `current` keeps the first one's checksum.

**Fix.** Opening steps back to the earlier manifest, but only if that is seen to lose nothing: all its files are sound, and every
newer row in any other table is still in the journals. A manifest that is really damaged after its journal has gone stays damage.
This also opens data that 0.4.0 left so.

Mending `current` as the store closes was not chosen, since the process may be killed first. Accepting the rewritten manifest would
not help when a full disk has left it empty.

**Test.** `a_manifest_that_was_being_written_again_when_the_disk_failed_loses_nothing`, which failed before, and
`the_manifest_before_a_damaged_one_is_not_used_once_the_journal_has_gone`.
