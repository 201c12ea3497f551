# BE4. A follower that the cluster has filled stays full and out after every sweep is deleted

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model. It is what the fix of AI4 left.

**Promise.** "`seedbed delete` works even on a full disk, and gives the space of a sweep's build back within seconds" (docs/operations.md).
"If the disk fills all the same, it gives that room up for deletions" (docs/internals/ledger.md). The manual says that a smaller disk may fill, but not that
deleting then frees none of it.

**How it showed.** One follower of three had 700 or 900 MiB, which only it used. Builds were submitted until well after it was full, and all were then
deleted. After 100 s the ledgers took 67, 99 and 699 MiB. It said either `its disk failed ... free some space`, or `retired; a leader takes it back once
every coordinator answers, so start any that is down` although none was down. The cluster goes on with two copies.

It showed in 6 of 7 tries, and in 4 of 4 with the script as it is. In those four all were then restarted. Twice the full one could not open its store, so nobody led
40 s later, and once it followed again. In two a sound follower still took 469 MiB where the leader took 67 and 115. That may be because the full one
keeps asking it for snapshots, which put compactions off, but this was not checked.

**Control.** If the submissions stop earlier, it gets its space back and follows.

**Cause,** from reading. A follower takes entries and snapshots whatever its room, since only the leader calls `require_room`. When its store fails,
`SpareRoom::drop` frees the room for deletions, and it rejoins and spends that on more builds. The deletions come after entries that it cannot store.
`snapshot::receive` needs room beside the old state, however small the new one is.

**Fix.** The leader withholds what a follower has no room for, and the follower keeps its vote. Once the ledger has shrunk, it rejoins, and copies the entries or the state, whichever
fits whole. [The decision](../full-follower.md) has the design, its cost, and the first fix, which was undone. A state that fits only in place of the old one is [GF1](GF1-state-fits-only-in-place.md).
A tester found three more remainders, since fixed: [BU6](BU6-state-is-sent-without-end.md), [BU7](BU7-failover-spends-the-spare-room.md) and [BU8](BU8-full-follower-never-tries-again.md).

**Test.** `a_follower_that_the_ledger_has_outgrown_comes_back_once_sweeps_are_deleted`, also with a restart meanwhile, a purged log and sweeps that are kept. It was written with the fix, and seen to fail with that switched off.
The tester's case is right now: the ledgers took 67, 67 and 50 MiB.
