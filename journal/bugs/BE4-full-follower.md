# BE4. A follower that the cluster has filled stays full and out after every sweep is deleted

Status: open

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

**Script.** `full-follower.py`.

Class: broken promise. One smaller disk, and plain use.

**Not fixed.** One fix was built and undone. The leader told a follower with no room for verdicts to stand aside, if a majority had room without it. That one
then rejoined, asked its source for the sizes of the entries and of the state, and copied only what fitted whole. The script passed, but:

- Standing aside gave up the follower's vote, so with another one down the cluster stalled ([BM1](BM1-low-follower-gives-up-its-vote.md)).
- The entries' size was overestimated, so a follower with plenty of room stayed out ([BM2](BM2-missed-entries-weigh-the-whole-log.md)).
- `a_leader_takes_only_what_a_majority_has_room_for` failed about one time in six, probably for the same reason as BM1.
- A follower still stayed out while the ledger would fit only in place of its own copy.

Other designs were judged on paper. Refusing sweeps for a minority's sake breaks the promise to carry on while one is out of space. Dropping the old state to make
room for a snapshot would empty a disk with no operator. If low followers refused entries by themselves, a low majority would never reach a deletion.
What is left to try is a follower that takes no entries but keeps its vote, and an exact count of what it lacks. Meanwhile, start that coordinator on an empty directory.
