# BE4. A follower that the cluster has filled stays full and out after every sweep is deleted

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model. It is what the fix of AI4 left.

**How it showed.** One follower of three had 700 MiB. Builds were submitted until well after it was full, and all were then deleted. After 100 s the
ledgers took 67, 99 and 699 MiB, and it was still out. After a restart of all it could not open its store in two tries of four, so nobody led.

**Cause.** A follower took entries whatever its room. When its store failed, it freed the room for deletions, rejoined, and spent that on more builds.
The deletions came after entries that it could not store.

**Fix.** [A full follower takes all or nothing](../full-follower.md). The rules for voting, rejoining and retirement are as they were. It costs one more call for
each copy. A ledger that fits only in place of the old one is [FF1](FF1-state-fits-only-in-place.md).

**Test.** `a_follower_that_the_ledger_has_outgrown_comes_back_once_sweeps_are_deleted`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.
