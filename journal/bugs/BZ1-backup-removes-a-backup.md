# BZ1. A backup removed earlier backups, and whole folders, whose names began with `.seedbed-backup-`

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of [BR6](BR6-killed-backup-leaves-a-file.md), and was in no release.

**How it showed.** A backup to `.seedbed-backup-tuesday` removed `.seedbed-backup-monday`, without a word.

**Cause.** Whatever had the prefix and no lock was taken for what a killed command had left. `restore` and a sweep's own cluster did the same with their prefixes, also in 0.4.0.

**Fix.** Such a name now ends in a checksum of the rest, and only those are removed.

**Cost.** What a killed command of an earlier release has left is no longer removed.

**Test.** `nothing_is_removed_whose_name_a_person_chose`, which was seen to fail with the fix switched off. The tester's case is right now.
