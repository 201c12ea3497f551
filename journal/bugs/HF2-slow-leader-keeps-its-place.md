# HF2. A leader with slow syncs kept its place beside two quick disks

Status: fixed

**Found by** a tester of 0.5.0, a model, as a lead.

**Promise.** ledger.md: with slow disks a cluster "carries on, at the pace of a majority".

**How it showed.** The leader's syncs took 0.8 s, and the others' disks were sound. A sweep of 1,000 runs took 45.5 s, against 2.7 s. Nothing was lost.

**Cause.** Every write waits for the leader's own sync. A leader was replaced only if one sync outlasted the election timeout.

**Fix.** It makes way once half of its last 16 syncs took 300 ms or more, if a majority without it has room and says that its disks are quick. Two slow syncs of 16, which
lengthen the waits, were thought too few: on a busy machine any disk has those.

**Test.** `a_leader_whose_disk_alone_is_slow_makes_way`, which was seen to fail with the fix switched off. With real slow syncs the leader now changes. On a far busier machine the sweep took 25 s, against 18 s.
