# YA3. A search repeated none of its attempts that failed

Status: fixed

**Found by** a tester of the audits.

**How it showed.** Every attempt had a known failure, and then used `rdrand`. `run` and `sweep --audit 0` exited 0, and 107 under any other strategy.

**Cause.** Only attempts that passed were repeated, and a failure's replay ends at that failure.

**Fix.** Any attempt that could be green is repeated by the same rules.

**Test.** `the_processors_entropy_does_not_hide_behind_a_failure`.
