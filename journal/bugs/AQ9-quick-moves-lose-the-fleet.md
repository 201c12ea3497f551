# AQ9. If all coordinators move within 3 s, running workers and clients never find them

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** A script moved each in turn, and waited only until it followed. The leader then had no worker.

**Cause.** Followers told their addresses every 2 s, and not when they changed.

**Fix.** A follower tells them as soon as it has read an edit. A move is not complete until then.

**Test.** `a_follower_tells_of_each_move_as_it_learns_of_it`, which failed before.
