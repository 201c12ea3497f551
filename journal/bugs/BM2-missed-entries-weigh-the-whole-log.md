# BM2. A follower that had missed over 64 MiB stayed out for lack of room, although that fitted five times

Status: fixed

**Found by** a tester of the fleet's fixes, a model. It came with a fix of [BE4](BE4-full-follower.md), and was in no release.

**How it showed.** The ledger had about 420 MiB. A follower was down for five builds of 16 MiB, and restarted with 407 MiB free. After 40 s it still said that it had
no room to catch up.

**Cause.** Its source stopped counting the missed entries at 64 MiB, and answered with the size of its whole log. The follower wanted room for three times that.

**Fix.** That fix of BE4 was undone. The next one counts exactly the entries that a coordinator lacks.

**Test.** `a_follower_needs_room_only_for_what_it_has_missed`. It came later, and was not run on the first fix. The tester's case is right with the second.
