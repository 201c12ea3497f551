# HF3. Sweeps were refused although two disks of three had room

Status: fixed

**Found by** a tester of the fixes, a model, who saw it once.

**Promise.** ledger.md: with one coordinator out of space, a cluster carries on.

**How it showed.** The leader had 60 of 2,000 MiB free, and the others were nearly empty. Every new sweep was refused, for as long as it led. With a follower as low, they were taken.

**Cause.** A leader refuses sweeps at a twentieth of its disk, and made way only at a quarter of that.

**Fix.** It makes way at the first mark if a majority has room without it. Otherwise no other leader would take sweeps either, and the second mark still holds.

The test then found a second way. A new leader that had so far heard only the low follower took that one for its majority, and refused the sweep. So a sweep now waits 1.5 s for room, or for another leader, before it is refused.
The test leaves that wait out, since it would depend on the machine's load.

**Test.** `a_leader_that_alone_has_no_room_for_sweeps_makes_way_although_it_has_room_for_files`, which failed before the fix. The case on real small disks is right now.
