# AI6. One slow follower keeps the leader from purging its log

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** With one follower behind 20 Mbit/s, the leader took 1,740 MiB with no sweep at all.

**Cause.** openraft puts a purge off while a stream of appends is behind it, and a stream did not end while its follower answered.

**Fix.** A stream ends once it is behind what is to be purged. That follower is then sent a snapshot, as the manual says.

**Test.** `a_slow_follower_does_not_keep_the_leader_from_purging_its_log`, which failed before.
