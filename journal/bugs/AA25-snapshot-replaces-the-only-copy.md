# AA25. A leader of a new history replaces or continues a returning disk that has the only copy of a sweep

Status: fixed

**Found by** a reader of the journal, and shown by a tester of suspected losses in the fleet.

**How it showed.** All three coordinators started on old disks, and one got its good disk back before the others had a write. It was
sent a snapshot, followed with no warning, and its sweep was gone. Once the sweep was lost with no snapshot too.

**Cause.** LA2's check ran only before appends, and compared only terms and indexes. After a loss the cluster uses those again, so
entries of the new history could continue the old one. A test showed this second route.

**Fix.** Writes are compared, whose incarnation ids never repeat. A snapshot is refused, also while rejoining, unless one of the two
states has the other's last write. A leader sends a summary of its writes with its first append. The follower takes no entries
unless that has its last applied write. It also refuses a leader that has the id of an unapplied write without having the write. It
then rejoins, which finds the fork and stalls.

It costs one summary for each follower in each term, and one more round trip after a follower restarts.

**Test.** `a_snapshot_does_not_replace_a_write_that_it_lacks` and `entries_do_not_continue_another_history_that_has_the_same_terms`,
which both failed before, and `a_write_that_is_not_applied_yet_shows_a_fork_only_if_the_leader_has_its_id`.
