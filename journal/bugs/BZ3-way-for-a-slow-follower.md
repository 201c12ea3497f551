# BZ3. A leader whose disk was low kept making way for a follower that lagged

Status: fixed

**Found by** a tester of the fixes, a model. It is [BU2](BU2-leader-makes-way-for-a-full-follower.md)'s fault by another trigger.

**How it showed.** One follower's link took 50 kB/s. The leader made way for it up to 59 times in 30 s, and mostly won the election again itself.

**Cause.** It passed over only those from which entries were withheld.

**Fix.** A successor must hold every entry that the leader has applied.

**Test.** `a_leader_makes_way_only_for_one_that_can_win_and_would_do_better`. It was written with the fix, and failed with that and BU2's switched off together. The tester's case is right now.
