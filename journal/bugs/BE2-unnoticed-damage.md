# BE2. A running coordinator misses a flipped bit in a journal's headers, so a disk that cannot start still counts as a copy

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model. It is what the fix of AA24 left.

**Promise.** "A running coordinator checks its files without waiting for a read: within seconds if the file system shows that one was
changed or removed" (docs/internals/ledger.md).

**How it showed.** One bit was flipped in the log's journal of each follower, 30 s apart. Neither noticed, and both said `following`.
All three then restarted, the leader on an empty disk. All said `stalled: no coordinator has any data`, and 0 of 10 verdicts could be read.
Each of four faults did this at every try: a bit in a batch's count of items, a bit in its sequence number, removing `keyspaces/0`, and removing
`lock` (see BE3). On a lone coordinator the same four go unnoticed in the state too, and its next start refuses the data.

**Control.** A bit in the same batch's body is noticed and repaired, and all 10 verdicts survive.

**Cause.** `store/scrub.rs` checks less than a start does. `journal::batch_at` skips the 12 bytes after a batch's tag, which its checksum
does not cover, while fjall and `Database::open` refuse them. So the pass every 10 minutes cannot see them either. `scrub::parts` takes the trees
from a listing, and `Anchor::check` knows every tree but that of the settings. Nothing looks for `lock`.

Class: loss. One flipped bit on each of two disks at different times, and later the loss of the third.

**Fix.** The start of each batch is hashed as it is written, and a journal must still have that sum. The trees are those that the opening found, the
journals are counted, and the lock is watched. It costs one more small read for each write.

**Test.** `a_follower_finds_damage_that_no_read_meets` has the first three faults. The tester's case is right now.
