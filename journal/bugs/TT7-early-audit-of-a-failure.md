# TT7. An early audit that died behind a known failure counted as a match

Status: fixed

**Found by** the tester who checked clients' records, by reading.

**How it showed.** It was not staged on real workers. In a test of the leader, an early audit that failed as its run did settled that run's
audit.

**Cause.** Only an early audit's outcome and hash are stored, and a failure's hash ends at the first. So an attempt that then died on its
machine looked like one that found nothing more. A late audit that dies there is unfinished.

**Fix.** An early result settles no audit of a failure. That audit is made again, which is rare, since a run's alarm already stops its early
audit.

**Test.** `an_early_audit_that_fails_alike_does_not_show_that_it_looked_behind_the_failure`, which failed before the fix.
