# TN1: Two slow disks stall a cluster that works with three

Status: open

**Found by** a tester of the latest fixes.

**How it showed.** With 3 s added to each sync of both followers and none to the leader's, a sweep of 20 runs was not submitted after 180 s, three times in three.
The client printed nothing, and the status could look healthy. With all three disks that slow it passed in 66 s, and with 1.2 s on the followers alone in 11 s.

**Cause,** by reading. K55's slack comes from a coordinator's own syncs. A sound leader has none, so it ends each append after 2 s, before a follower has synced.
The followers still hear it, so neither replaces it. One slow follower beside a dead one should do the same, which was not tried.

The tester also saw once that a plain `sweep` gave up after its 10 s without a leader, when all three disks had just become that slow.

**Fix.** None was tried. The leader could take its slack from its peers' answers, or lengthen a peer's limit after each timeout. Either changes the timing of
every failover, and it was found too late to run the fault schedules on such a change.

**Test.** `tests/open-bugs/ledger/slow-followers.py`, which is expected to fail.
