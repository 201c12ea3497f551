# TU1: A command still gave up when a leader died beside slow disks

Status: fixed

**Found by** a tester of [TN1](TN1-two-slow-disks-stall.md)'s fix, which caused the second part.

**How it showed.** With 3 s added to the followers' syncs, a command exited 1 ten seconds after the leader was killed. With one slow follower of five it did so too if a second leader died soon after the first,
where a failover used to take a second.

**Cause.** Only a coordinator that was electing told clients of slow disks, and such a follower takes 14 s to notice that its leader has gone. And after a vote, each coordinator put off its next campaign by the
slowest disk's time, whether or not a majority needed that disk.

**Fix.** A follower tells of slow disks too. A campaign is put off only for the quickest majority among the peers that answered its latest request for a vote. Counting all that answer anything would be
wrong, since one that is still rejoining is quick and has no vote.

**Test.** `a_client_outwaits_an_election_only_if_slow_disks_explain_it` and `an_election_waits_for_a_slow_disk_only_if_a_majority_needs_it`. Both use what the fix adds, so they were not seen to fail for it.
