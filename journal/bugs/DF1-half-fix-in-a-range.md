# DF1. A half fix passed if the runs drew from a range

Status: fixed

**Found by** a tester of a team's first week, a model.

**How it showed.** The runs drew 3 to 29 nodes, and the failure had drawn few. A fix for up to eight peers passed, while the group kept 10 of its 12 runs.

**Cause.** The file had the drawn value and not the range, and a fresh run changed only the seed.

**Fix.** A failure's file has its run's ranges. Up to half of the fresh runs draw from them again, in measuring and in the trial alike, so the rule for their number still holds. At least ten do, since a failure that is common among its own few nodes would otherwise demand none. A file of an earlier release does not have its ranges.

**Test.** `ranges::a_fix_for_only_the_values_that_one_run_drew_does_not_pass`.

**Cost.** Confirming a fix takes ten or more runs of the whole range, which can be large. Files of such failures, and a lease, have a new field.
