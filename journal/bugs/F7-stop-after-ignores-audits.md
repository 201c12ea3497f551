# F7: `--stop-after` does not count runs that diverged in audits

Status: fixed

**Found by** the tester who checked clients' records, and a tester of the clients.

**How it showed.** A sweep of 300 runs that never repeat their logs ran to its end with `--audit 100 --stop-after 3`.

**Cause.** The limit counted verdicts only, and an audit changes no verdict.

**Fix.** A sweep counts its passes that have a mismatch, and the limit includes them. A failure with a mismatch counts once. A
mismatch counts as soon as it is stored, so the last one may not be located to its first event. Mismatches from before the upgrade
do not count.

**Test.** `each_run_that_fails_or_diverges_in_an_audit_counts_once_towards_the_limit`.
