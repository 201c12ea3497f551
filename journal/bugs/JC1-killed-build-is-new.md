# JC1. `compare` called a group new when the old build had been killed

Status: fixed

**How it showed.** If the old build or one of its attempts died while it tried a group's example, the group was `NEW` and the status 100, even if that build had the bug.

**Cause.** Every error of a trial was taken like a missing build, which leaves only the two nights' records to go by.

**Fix.** A trial whose build or attempt dies or hangs leaves the group `UNDECIDED`, and the status is 106.

**Test.** `a_build_that_is_killed_leaves_a_group_undecided`.
