# W12: Revocations made at the same time are lost

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** Eight revocations all succeeded, and the files listed 1, 3 and 3.

**Cause.** Each command read and replaced the files with no lock.

**Fix.** `issue` and `revoke` lock the directory.

**Test.** `revocations_that_are_made_at_the_same_time_all_count`.
