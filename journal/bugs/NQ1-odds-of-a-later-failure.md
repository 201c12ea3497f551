# NQ1. The odds of a run's later failure contradict `branch --at`

Status: fixed

**Found by** a tester, a model. Class: false claim. It was in no release.

**How it shows.** For `challenge-overwritten` among 4 nodes, seed 10, the fourth failure has odds of 44 of 50 at an event from which `--at` counts 19. Four of 21 later failures had a "certain" event from which fewer than all failed.

**Cause.** `Stem::has_failure` looks only at an attempt's last failure, and at the time when the attempt ended. So it counts the run's earlier failure, and forgets a match that another failure follows.

**Fix.** The simulator itself watches for the failure, and leaves out those that came before it in its run. The odds and `--at` ask it with the same attempt. See [the decision](../branches.md#only-an-observation-counts).

**Test.** `a_later_failure_is_not_taken_for_the_one_before_it`, which failed without the fix.
