# AI6. One slow follower keeps the leader from purging its log

Status: open

**Found by** a tester of the ledger and its store.

**How it showed.** With one follower behind 20 Mbit/s, the leader took 1,740 MiB with no sweep at all.

**Cause.** openraft puts a purge off while a stream of appends is behind it, and a stream did not end while its follower answered.

**Fix.** A stream ends once it is behind what is to be purged. That follower is then sent a snapshot, as the manual says.

**It came back,** now and then, at 1,096 MiB. While that snapshot travelled, the state gave back no space, so every build that was deleted meanwhile stayed. The log may grow as large as the state for the
sake of a snapshot's receiver, and those dead builds counted, so the two grew together. In one run the state went from 49 to 296 MiB during one snapshot, and the log from 188 to 391. How far it goes depends on how many builds are alive when the snapshot begins.

**Second fix.** The log's allowance leaves out what has been removed. And a leader gives up a snapshot once its log no longer continues it, since the follower would need another anyway, and lets the state shrink before the next.
A backup and the copy of a coordinator that rejoins are never in vain, so they go on, and keep deleted builds until they end.

In the tester's case the leader took at most 588 MiB in one run before the second fix, and 461 MiB in one after it. So that case alone shows little, and the second test below forces the long snapshot.

**Test.** `a_slow_follower_does_not_keep_the_leader_from_purging_its_log`, which failed before the first fix, and `a_snapshot_for_a_slow_follower_does_not_keep_deleted_builds_on_the_leaders_disk`, which fails if no snapshot is given up.

**Left to try.** Begin the copy again when room is short.
