# F6. An audit had less time than its run

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** A sweep whose failures were all known exited 106, with an abandoned audit, because a second failure came after the plain time
limit.

**Cause.** The audit repeats the run up to its last failure, and had no extension.

**Fix.** An audit, and each step of a dispute, gets the bound of [T5](T5-artifact-needs-limits.md).

**Test.** `a_file_is_replayed_and_audited_within_the_limits_that_its_run_had`.
