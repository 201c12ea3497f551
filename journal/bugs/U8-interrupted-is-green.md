# U8. An interrupted `run --for` wrote green reports

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** SIGTERM during a run that hung left `PASS 0 runs` and a `junit.xml` with no error.

**Cause.** A tally whose size is decided by time counted a run only once it had a verdict.

**Fix.** `run` tells the tally that it stopped early, and one more run is then pending. That is a lower bound, since each job may have begun one.

**Test.** `compare::a_timed_run_that_is_interrupted_has_a_pending_run`.
