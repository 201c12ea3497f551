# NA3. A leader that had no room for verdicts looked well and idle

Status: fixed

**Found by** a tester of the fleet's fixes, a model.

**How it showed.** With 600 KiB free on each disk no verdict was saved, `/health` gave 200, and `seedbed_jobs_open` fell to 0 for a sweep with 0 of 30 verdicts.

**Cause.** The status knew only of writes that waited in the log, and these were refused before it. The gauge came from the dispatcher, for which a job ends when its result arrives.

**Fix.** The term notes every write that it is repeating, whatever the reason, and one that has waited 5 s shows in the status and in `/health`. A job is open until its result is saved.

**Test.** `a_verdict_that_waits_for_room_shows_in_the_status_and_its_job_stays_open`, which was seen to fail with either half switched off.
