# BR10. A worker on a bad link kept a run or an audit for ever, beside an idle sound one

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** The worker could not download the build, and began a new session every 1.3 s. After 240 s one run and every audit were still pending.

**Cause.** There were two. Each session made its leases young again, so none was ever late. And once an audit had a second copy, that copy's match was discounted whenever the bad worker joined with the
audit, since it might be about to send an older match again.

**Fix.** A job remembers how long it had run on a worker when a session ended, and goes on from there. Time without a session does not count. A worker also says which of its jobs it has not started, and those discount nothing.
The first fix alone passed the dispatcher's model, and not the tester's case.

**Test.** `a_worker_whose_sessions_keep_ending_keeps_no_job_for_ever`. It was written with the first fix, and seen to fail with that switched off. `a_worker_that_keeps_joining_with_an_audit_that_it_cannot_start_does_not_keep_it_from_counting` has the second, and was not seen to fail without it.
The tester's case is right now, and was wrong without the second.
