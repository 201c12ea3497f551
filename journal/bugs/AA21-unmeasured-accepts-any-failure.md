# AA21. A confirmed regression with no measurement accepted any new failure in front of its bug

Status: fixed

**Found by** a reader of the journal and the manual.

**How it showed.** A new panic took the place of the bug, and the regression stayed green.

**Cause.** Other failures were judged only against a measured rate.

**Fix.** Without a rate, any such failure that was not there at the confirmation makes the regression stale.

**Test.** The end of `trials::a_failure_that_is_too_rare_to_measure_is_red_until_its_fix_is_confirmed`.
