# BK7. One failed look-up of a file made a sound ledger count as damaged

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** Two coordinators of three each met one `EIO`, set their data aside, and stalled.

**Cause.** `Path::exists` takes every error for absence.

**Fix.** Wherever the store acts on a missing file, an error is now a failure, which is retried. So is one in asking whether a state was ever used.

**Test.** `a_file_that_cannot_be_looked_up_is_not_taken_for_missing`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.
