# DN3. A sound disk's verdicts are overwritten after a power cut

Status: fixed

**Found by** a tester, a model, in 0.6.0.

**How it showed.** Two of three elected a leader, and were then rolled back. The first leader went on in its old term, and saved a green sweep. Its power was cut, and the two got their later disks back. All three served, without the sweep.

**Cause.** A fork was found only by applied writes, and the state was synced only at a new ballot's first write. The new history had the old ballot.

**Fix.** The evidence is in the log, which is always synced (`ledger/writes.rs`). After an election, and after any peer has rejoined, the leader commits an empty marker, and each later write names it. That also closes two leads:
a follower that has the only copy and has not heard of the commit, and a process that leads twice and repeats a position, since positions now differ by ballot.

**Cost.** One more round of syncs before the first write after an election or a rejoin. The state's sync at each election is gone.

**Test.** `a_later_disk_overwrites_no_verdict_although_its_holder_has_lost_what_it_applied` and `a_process_that_leads_again_repeats_no_position`.
