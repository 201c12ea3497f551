# CI3. A worker's test raced a confirmation against an election

Status: not a bug

**Found by** `an_alarm_outlives_its_worker_until_it_is_confirmed`, which failed once under load.

**How it showed.** The last leader got the report of run 2, where the test expected that of run 3.

**Cause.** The test confirmed run 2 and elected another leader at once. A worker that hears of the new leader first must send that report
again, so the worker was right.

**Fix.** The test leaves run 2 unconfirmed, and demands its report again. What it asserts of alarms is the same.

**Test.** That test.
