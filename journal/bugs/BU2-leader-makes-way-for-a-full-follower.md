# BU2. A leader whose disk was low made way for a follower that could not win, twice a second

Status: fixed

**Found by** a tester of the fixes to the fleet, a model. It came with the fix of [BE4](BE4-full-follower.md), and was in no release.

**How it showed.** One follower's disk was outgrown, but still above the mark for sweeps. The leader made way for it 81 times in 40 s, and never for the other.

**Cause.** It took the first follower that had room for sweeps, although entries were being withheld from that one.

**Fix.** It passes over those.

**Test.** `a_leader_makes_way_only_for_one_that_can_win_and_would_do_better`. It came later. A test with a real cluster passed without the fix too, since the other follower can win by luck, so this one has the decision alone. It was seen to fail with the fix switched off. The tester's case is right now.
