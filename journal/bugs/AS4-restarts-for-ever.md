# AS4. Restarting for ever used up the memory, and gave no verdict

Status: fixed

**Found by** a tester of windows, extreme times and replay.

**How it showed.** `keep_restarting(…, Duration::MAX)` made a run of 5 s inconclusive.

**Cause.** It declared every restart for 584 years.

**Fix.** Over a million restarts reject the run, with the remedy. Restarts are decisions of the schedule, so they are declared beforehand.

**Test.** The last script of `what_cannot_be_endless_is_refused` in `seedbed-sim`. That script was not run without the fix; the tester's case showed the bug.
