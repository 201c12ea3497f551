# YC4. The audit of a run that fails and then dies was always abandoned

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** With no fault, the audit was executed three times, listed as unfinished each time, and abandoned.

**Cause.** Such a run has no digest of what follows its failures, which counted as something that could not be compared.

**Fix.** The audit matches if the log up to the last failure does. The run is cut short, so it is never green.

**Test.** `the_audit_of_a_run_that_fails_and_then_dies_matches`.
