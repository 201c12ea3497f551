# TQ3. `--bisect` and `compare` missed a failure that came over 6 s later

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** A deadline went from 5 s to 15 s, and was still missed. `--bisect` said good and `compare` said `GONE`, while `--adapt` failed.

**Cause.** Only `--adapt` ran the stored schedule to its end. Every attempt of the search gave up 6 s after the time of the failure.

**Fix.** They now run it to its end too. If the failure is a missed deadline, the search's attempts go on for ten times its time. Running them all to their end was rejected: an early wait of a long scenario would use the whole budget in one attempt. So a race that has
moved, under a deadline that has also grown more than tenfold, is still missed.

**Test.** `edits::a_deadline_that_was_raised_and_is_still_missed_is_no_fix`. It fails with the command of a4b9cde2. Its first two versions did not, since some long new schedule of the search found the failure.

**Later.** The fresh runs of [rediscovery](../rediscovery.md) go on to their end, so the limit of ten times is gone.
