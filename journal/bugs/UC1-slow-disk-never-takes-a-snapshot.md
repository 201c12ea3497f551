# UC1: A coordinator with a slow disk could never receive a snapshot

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** With 400 ms added to each of its syncs, a coordinator that was empty or far behind stayed `catching up` for ever. The leader began another transfer every 10 s.

**Cause.** The receiver makes a new database before it reads a page, which takes about 60 syncs. The sender gave up after 10 s in which nothing was read, and likewise waited only 10 s for the last reply.

**Fix.** The receiver sends heartbeats unless its disk [hangs](UC2-hang-in-a-snapshot-unnoticed.md), and the sender's limits count silence. No message is new, since any connection may carry heartbeats. A leader also
keeps the entries that follow the snapshot for the whole transfer, where it did so for 3 s after each page. A follower stops waiting for its disk once the leader has gone, since that leader's next survey waits for it.

The cost is that a slow receiver holds the sender's view for longer, and so puts off its compactions. If one file hung on a disk that otherwise answered, that would last as long as the hang.

**Test.** `a_slow_disk_takes_a_snapshot_from_the_leader` and `a_slow_disk_takes_a_snapshot_before_it_rejoins`. Both fail without the heartbeats, and the tester's two cases are now right. The kept entries and the early
end have no test of their own.
