# UC5: Beside a slow voter, a coordinator was recalled and retired again and again

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** Of five, with 4.5 s added to one follower's syncs, a retired coordinator was back after 31 s and five recalls.

**Cause.** A promotion needs every voter to have stored the recall, and the recall was undone after a fixed 5 s.

**Fix.** It is given as much longer as the slowest disk explains. The cost is that beside such a disk, a recalled coordinator that dies again blocks restarts for up to 20 s longer.

**Test.** `a_retired_coordinator_is_taken_back_beside_a_slow_voter`, which fails without the fix. The tester's case is now right.
