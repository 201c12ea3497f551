# BJ3. Keeping a failure again stored the old, higher rate

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** Half a fix took a bug from 5 of 27 runs to 5 of 13,006. It was kept again, and after an unrelated edit its regression was green.

**Cause.** `keep` merged two files of one schedule by their counts of failures, whichever builds had been measured.

**Fix.** It takes over a rate, an exposure or a confirmation only from a file of the same build. It costs nothing.

**Test.** `a_failure_that_another_build_has_too_is_kept_with_that_builds_rate`. It failed without the fix.
