# DC3. The machine's speed decided which passes were repeated

Status: fixed

**Found by** a tester, a model. Class: a wrong pass. A faulty second seed gave 106 after a quick first run, and 0 after a slow one.

**Cause.** Every run was repeated until its plan had used 0.5 s. A search likewise repeated attempts while it had time to spare.

**Fix.** A run's number and its own events decide, and an attempt's number in a search. See [the decision](../repeats-by-events.md).

**Test.** `a_small_run_is_repeated_however_long_those_before_it_took` and `of_larger_runs_only_the_first_few_and_every_twentieth_are_repeated`. Both failed before. The rule of searches has no test that failed: it no longer reads a clock.
