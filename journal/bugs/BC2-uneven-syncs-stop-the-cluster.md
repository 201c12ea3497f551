# BC2. If only every second sync is slow, the cluster saves nothing, though it carries on when every sync is that slow

Status: fixed

Found by a tester of the fleet, a model.

**Promise.** "Some or all disks take up to 5 s for each sync: Carries on, at the pace of a majority" (`docs/internals/ledger.md`). A client waits "for 2 minutes while slow disks draw an election out" (`docs/internals/sweeps.md`).

**How it showed.** A preloaded library delays every second `fsync` or `fdatasync` of three coordinators. One worker has a sweep of 20 trivial runs.

| Slow syncs take | Every sync is slow (the control) | Every second one is |
| --- | --- | --- |
| 1.5 s | Ends in 30 s | Ends in 38 s |
| 2 s | Ends in 46 s | No verdict in 180 s, and term 59 |
| 3 s | Ends in 46 s | No verdict in 180 s. A repeat did not end in its 100 s |
| 4 s | Ends in 54 s | No verdict in 180 s, and term 25 |
| 3 s, on one follower only, while the other is dead | Ends in 30 s | No verdict in 180 s |
| 3 s, on the leader only, while a follower is dead | Ends in 27 s | 3 verdicts in 180 s |

The counts are of the verdicts that `wait` printed. One uneven disk beside two sound ones does no harm.

Strict alternation is the worst case that was tried. When half of the syncs took 4 s at random, two sweeps of three ended, and the third had its verdicts but had not ended after 180 s.
When a third took 3 s at random, one new `sweep` of three exited 1 with `no coordinator has led for 10s`, and so did one under alternation.

**Cause,** by reading. `DiskPace::slack` in `crates/seedbed-fleet/src/ledger/stalls.rs` takes the *smaller* of the last two syncs, so one quick sync takes away all allowance.
Each slow one then outlasts `QUORUM_SILENCE_MAX` (2 s, `lifecycle.rs`) and the limit on an append (`limit_for` in `peers.rs`). The leader loses its quorum, and its writes and reads begin again.
`DiskPace::is_slow` looks only at the last sync, so clients are often not told to wait longer.

Class: hang. Trigger: an ordinary fault: syncs that are by turns quick and 2 to 5 s long, on a disk that the majority needs.

**Fix.** The allowance follows the second longest of the last 16 syncs, so one slow sync alone still adds nothing. It now outlasts a slow
spell by up to 15 writes, during which a failover takes as long as on a slow disk.

**Test.** `a_disk_that_is_slow_only_by_turns_lengthens_the_waits_too`, which failed before. An older test expected one quick sync to end the allowance, which is this bug.
