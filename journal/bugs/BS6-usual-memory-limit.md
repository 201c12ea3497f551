# BS6. `replay --memory-limit 2048` is ignored for a run that a lower limit left inconclusive

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. FR4's fix brought it to files of 0.4.0. Class: small.

**How it showed.** The replay needed "more than 8 MiB" again. With 2047 it passed.

**Cause.** `Runner::memory_limit` takes an option that equals the default for one that was not given.

**Fix.** `Options` says whether a user has chosen the limit.

**Test.** `run::a_limit_on_memory_that_is_given_counts_even_if_it_is_the_usual_one`. Its first form failed without the fix, and its present one was not run so. The case was run again, and passes.
