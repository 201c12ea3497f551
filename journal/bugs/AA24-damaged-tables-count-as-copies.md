# AA24. A follower's damaged tables go unnoticed, so its disk still counts as a copy

Status: fixed

**Found by** a reader of the journal, and shown by a tester of suspected losses in the fleet.

**How it showed.** Two followers had their tables overwritten, 30 s apart. Both went on saying `following`. Replacing the leader as
the manual says then lost the ledger.

**Cause.** Only a start read every table, and a follower answers no reads.

**Fix.** Every 2 s, `store/scrub.rs` lists the files that a start would need: the manifests, what they name, and the journals. It
checks each that is new or whose inode, size or change time differs. It also reads every file from the disk again after 10 minutes,
at up to 8 MiB/s, since rot changes none of those. A bad table or file of large values is damage. After a bad manifest or journal
the store opens again, and that decides.

Each file is now hashed once more after it is written, and an idle coordinator keeps reading. Rot in a state of 100 GB can still
take about half a day to be found.

**Test.** `a_follower_finds_damage_that_no_read_meets`, which failed before, and
`damage_that_the_file_system_does_not_show_is_found_in_its_turn`.
