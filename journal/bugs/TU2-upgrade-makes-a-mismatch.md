# TU2. TT6's fix made the alarms of earlier builds contradict their own verdicts

Status: fixed

**Found by** a tester of the fixes to the fleet.

**How it showed.** A deterministic run with two failures exited 107 if its worker, or its entries in the log, were from before that fix. A
follower that applied those entries after the upgrade then disagreed with the others for good. No release was affected.

**Cause.** The fix changed the hash that stands for a later failure. That hash is stored, and the ledger computes it again to compare.

**Fix.** The first failure of each check and cause has its old hash. Only a second has the count.

**Test.** `the_kinds_that_ledgers_store_never_change`. Every earlier test used one build's hash on both sides.
