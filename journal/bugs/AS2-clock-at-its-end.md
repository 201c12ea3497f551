# AS2. After a wait without end nothing happened any more, and the run passed

Status: fixed

**Found by** a tester of windows, extreme times and replay.

**How it showed.** After `run_for(Duration::MAX)` or `at_most(Duration::MAX)`, a forbidden datagram was sent and never arrived.

**Cause.** The wait set the clock to its last value, where every later time saturated.

**Fix.** Such a wait takes 20 years once nothing is left to happen. Leaving the clock where it was would make it depend on the strategy's own events, which a replay lacks. A finite wait that would take it beyond 500 years rejects the run.

**Test.** `a_run_goes_on_after_a_wait_without_end` in `seedbed-sim`, which failed before the fix.
