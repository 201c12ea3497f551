# UG2: A lone coordinator with a slow disk stopped saving

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** With 350 ms or more added to each sync, a cluster of one saved no more verdicts, and commands never returned. It said that it led, and synced back to back even when idle.

**Cause.** By reading: while applying seems stuck, a leader proposes an empty write every 300 ms. openraft empties its queue before it updates its metrics, so with slower syncs the queue never emptied, and applying seemed stuck for ever. Among
peers the lease runs out, which ends this.

**Fix.** A lone coordinator makes no such probes. They exist to have a leader replaced, and it cannot be. Its hung disk is still reported, by [UC2](UC2-hang-in-a-snapshot-unnoticed.md)'s trial write.

**Test.** `a_lone_coordinator_with_a_slow_disk_answers_writes_that_overlap`, which fails without the fix. The tester's case is now right.
