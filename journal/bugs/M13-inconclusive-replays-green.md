# M13. `replay` exited 0 for a run that had failed a check

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** The file of an inconclusive run named a failed check, and 6 of 30 replays passed.

**Cause.** `replay` remembered only a divergence.

**Fix.** A pass of such a file is inconclusive. Files hold only the text of their reasons, so the alarm is recognised by the words that write it,
which also covers old files. In the same place, a later try of `run` may no longer give another failure than the first alarm, since that one may be
known.

**Test.** `a_quiet_replay_does_not_clear_a_run_that_was_seen_to_fail`, and `another_failure_than_that_of_the_first_alarm_is_refused`.
