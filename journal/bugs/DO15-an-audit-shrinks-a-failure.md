# DO15. A forgotten alarm makes an audit shrink the failure again

Status: fixed

**Found by** a tester of the real `discv5` crate, a model. It was found again as DP3.

**How it showed.** After a failover, an early audit shrank a failure for a minute and was thrown away. One such audit held a report for 198 s.

**Cause.** An early audit was executed like a run. Only an alarm from a present holder withdrew it, and a new leader had none.

**Fix.** An early audit ends once it has raised its alarms, and begins again after the verdict. A leader asks the ledger for the run's alarm before it leases one. A failing verdict withdraws it.

**Test.** `an_early_audit_that_fails_raises_the_alarm_and_shrinks_nothing`, `a_new_leader_audits_a_run_that_has_raised_an_alarm_only_after_its_verdict`, `a_failing_verdict_withdraws_its_early_audit` and `an_early_audit_that_has_failed_begins_again_only_once_there_is_a_verdict`.

**Cost.** None. An early audit never counted for a failure.
