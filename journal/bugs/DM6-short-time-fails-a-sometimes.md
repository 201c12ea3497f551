# DM6. `run SCENARIO --for` failed a `sometimes` that had no time

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** With too little time to reach the seed that meets it, the status was 100. A suite gave 106.

**Cause.** Only a suite counted the runs that did not start.

**Fix.** `--seeds` counts them too. Without `--seeds` a faster machine would always have made more runs, so an unmet `sometimes` gives 106.

**Test.** `compare::a_sometimes_is_unmet_only_if_every_seed_had_time_to_start`.
