# BR9. A backup kept to a link that passed only small packets, and failed

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** `cluster backup` lost its coordinator five times and exited 1, while other commands went through a follower.

**Cause.** Each attempt took the first offer, which came by the way that had just stalled.

**Fix.** A coordinator is asked 4 s later for each time that the backup has lost it.

**Test.** `a_backup_goes_through_a_follower_if_the_link_to_the_leader_stalls`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
