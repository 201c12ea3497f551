# BK5. A backup with a coordinator's file did not go through a follower

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** It exited 1 after 30 s, and said that nobody had led.

**Cause.** Only a submitter's call was forwarded, so that none was forwarded twice.

**Fix.** Every call is. A second hop waits 1.25 s like the first, and ends when its caller hangs up.

**Test.** `a_backup_with_a_coordinators_file_goes_through_whichever_coordinator_it_reaches`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.
