# AB10. A large sweep shrinks only some of its known failures, so a new bug that looks known until it is shrunk can pass

Status: fixed

**Found by** a reader of the commits and the design journal, a model.

**How it showed.** Of 1,200 small runs, the last had a failure whose listed circumstance is a coincidence. Alone it exited 100. With the others it exited 0.

**Cause.** Known failures were counted. The seed chose some to be shrunk, and polishing took the first of the rest, within a budget.

**Fix.** Counting is deleted. Each run shrinks all its failures, and polishes a follower that only a wide id covers, so no answer depends on the sweep's size. `wait` polishes every failure that 0.4.0 counted.
A night in which most runs have known failures [takes several times as long](../counting-known-failures.md#no-counting).

**Test.** `every_known_failure_of_a_sweep_is_shrunk_by_its_own_run` and `every_counted_failure_is_polished_in_whatever_order_the_verdicts_come`. Neither was run without the fix, but the tests that they replace asserted the opposite.
`a_listed_follower_that_polishing_frees_is_red_in_every_run_that_has_it` has the follower, and fails without `unmask_followers`.
