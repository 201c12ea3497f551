# NV1. A branch of a saved branch is falsely diverged

Status: fixed

**Found by** a tester, a model. Class: failure of correct code. It was in no release.

**How it shows.** `seedbed branch` on the file of a branch gave exit status 107 for the seed that had made that file.

**Cause.** A branch's dice depended only on the run's seed and its own. The second branch repeated the first's draws, so its steps had the ids of steps that its schedule had taken, and its replay confused them.

**Fix.** The dice also depend on the digest of the schedule that the branch leaves.

**Test.** `a_branch_of_a_branch_replays_although_it_has_the_same_seed`, which failed without the fix.
