# DI5. A fleet did not compare a queued run that had one known failure

Status: fixed

**Found by** the tester who checked clients' records, a model. Class: a wrong pass. A run whose log depended on the machine behind its failure was postponed on one machine, finished on another, and green.

**Cause.** The digest of the first execution travelled with the last of the failures after the first. With one failure there was none.

**Fix.** The only failure carries it too, so the ledger compares every failing run's earlier executions with its verdict. That costs one more alarm for each run with one failure.

**Test.** `the_alarms_of_a_queued_run_with_one_failure_contradict_another_log_behind_it`. It was not run without the fix. The tester's case on real workers, which was green, now gives 107.
