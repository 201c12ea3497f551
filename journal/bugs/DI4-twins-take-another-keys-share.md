# DI4. Twins take another key's share

Status: fixed

**Found by** a tester of the fleet's records, a model. A tester of the operator's tools found the same cause, as DJ3.

**How it showed.** Beside a sweep with `--against`, another key got 13% of the fleet. `seedbed_work_left_seconds` said 3 s where 23 s were left.

**Cause.** The leader's estimates left out the twin's time.

**Fix.** Runs with twins are classes of their own. A worker reports all that a twin took, on both builds and in the comparison, even if it was not compared. Audits and other sweeps keep the estimate of the run alone.

**Test.** `a_twins_time_and_memory_count_for_its_run_and_for_no_run_or_audit_without_one`.

**Cost.** The first sweep with twins starts without estimates. A new leader recalls only the time that verdicts store, until runs have finished under it.
