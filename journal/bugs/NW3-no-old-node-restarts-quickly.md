# NW3. No old node restarts quickly

Status: fixed

**Found by** a tester of the small kit, a model. Class: a missed bug. It was in no release.

**How it shows.** A node's counter starts again at 0, and peers ignore it until it has caught up, or they have forgotten it. 32 of 32 seeds passed.

**Cause.** Only nodes younger than `duration` restarted quickly, and they catch up within `settling`.

**Fix.** At the end of a long run's second outage, the fourth of every eight nodes restarts within a second. So it takes four nodes.

**Test.** `an_old_node_that_restarts_quickly_must_be_found_again`, which failed without the fix.
