# BM2. A follower that had missed over 64 MiB stayed out for lack of room, although that fitted five times

Status: fixed

**Found by** a tester of the fleet's fixes, a model. It came with a fix of [BE4](BE4-full-follower.md), and was in no release.

**How it showed.** The ledger had about 420 MiB. A follower was down for five builds of 16 MiB, and restarted with 407 MiB free. After 40 s it still said that it had
no room to catch up.

**Cause.** Its source stopped counting the missed entries at 64 MiB, and answered with the size of its whole log. The follower wanted room for three times that.

**Fix.** The fix of BE4 is undone, so nothing is weighed before a copy, and that bug is open again.

**Test.** None was added. The tester's case was right on the commit before the fix of BE4,
and is right again now, run without its control.
