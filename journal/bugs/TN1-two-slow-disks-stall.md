# TN1: Two slow disks stall a cluster that works with three

Status: fixed

**Found by** a tester of the latest fixes.

**How it showed.** With 3 s added to each sync of both followers and none to the leader's, a sweep of 20 runs was not submitted after 180 s, three times in three.
The client printed nothing, and the status could look healthy. With all three disks that slow it passed in 66 s. The tester also saw a plain `sweep` give up after
its 10 s without a leader, when all three had just become that slow.

**Cause.** K55's slack came from a coordinator's own syncs. A sound leader had none, so it stopped claiming to lead after 2 s, and failed every write that waited. When its followers answered, it began with
a new write of its own.

**Fix.** It has three parts.

- Every reply says how slow its sender's disk is. A call waits as long as either disk needs, and a leader waits for its quorum as long as the slowest disk that it has heard from lately. A follower
  still waits for its leader only as long as its own disk explains, so sound followers replace a slow leader.
- After a vote, a coordinator also lets a majority store theirs before it campaigns again. The first attempt lacked this. When the leader died, a sound candidate then replaced each of its
  ballots before a slow voter had stored it, 37 times in two minutes.
- A coordinator tells clients when slow disks draw an election out. While a majority answer, a command then waits up to two minutes instead of 10 s. `cluster backup` came to do so [later](LA13-backup-gives-up-in-a-slow-election.md).

A plain `sweep` of 20 runs took these times, with 3 s added to each sync of the slow disks. Each is one trial, on a machine with three times as much work as cores.

| Slow disks | Everyone lives | The leader is killed | A sound follower is killed |
| --- | --- | --- | --- |
| One follower's | | 40 s | 45 s |
| Both followers' | 53 s | 97 s | |
| The leader's | 2 s | | 43 s |
| The leader's and a follower's | 38 s | | |
| All three | 66 s | 94 s | |
| Three followers' of four | 29 s | 40 s | |

The cost is in time, and only beside a disk whose last two syncs each took 300 ms. A leader that is cut off then claims to lead for up to 20 s longer, and an election that fails is repeated that much later if it needs a slow vote. The first form of this fix had [two gaps](TU1-gives-up-in-a-slow-election.md). The five fault schedules held after it.

**Test.** `a_sound_leader_waits_for_two_slow_followers`, `a_sound_candidate_waits_for_a_slow_voter` and `a_client_outwaits_an_election_only_if_slow_disks_explain_it`.
The last two fail without the fix. The first passed without it, after a minute, while its syncs took only 2.2 s. They now take 3 s, as in the report.
