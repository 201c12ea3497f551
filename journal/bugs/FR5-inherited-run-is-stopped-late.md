# FR5. After a failover, a long run could be stopped for small sweeps near its end

Status: fixed

**Found by** a reader of the fixes and their entries, a model. It is what was left of AG9.

**How it showed.** In the dispatcher's model, a run that was past half of its time made way for a small sweep, if its worker had just begun a new session.

**Cause.** A leader timed each attempt from its worker's joining.

**Fix.** A worker says how long each of its attempts has run when it joins, by its own monotonic clock. That counts only in choosing what to stop.

**Test.** `a_new_session_makes_no_run_seem_younger`, and `a_new_leader_is_told_how_long_each_attempt_has_run`. Both were written with the fix, and the first was seen to fail with that switched off. There was no case with real processes.
