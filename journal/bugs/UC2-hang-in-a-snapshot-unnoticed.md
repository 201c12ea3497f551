# UC2: A disk that hung during a snapshot was not noticed

Status: fixed

**Found by** a tester of the fleet, as a gap in the fix of L6.

**How it showed.** The follower said `catching up` and was never retired. When the leader restarted it waited for that follower, and nobody led.

**Cause.** Only Raft's writes of the log were timed.

**Fix.** Any work on the store that has taken 5 s is joined by a trial write to a file of its own, again every 5 s. If that takes 5 s too, the disk counts as hung, also while its coordinator rejoins. Timing the work itself
would be wrong, since a snapshot is dozens of syncs and each may take 5 s. So such a hang is noticed after 10 s, and long work costs one small sync every 5 s.

**Test.** `a_disk_that_hangs_in_a_snapshot_from_the_leader_says_so_and_is_retired` and `a_disk_that_hangs_in_a_snapshot_before_it_rejoins_says_so_and_is_retired`. Both fail without the trial write, and the tester's case is
now right. The first passed without it as first written, when the log's writes could hang too.
