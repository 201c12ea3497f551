# T6. A failure that was found with `sharing=false` did not replay

Status: fixed

**Found by** a tester of the clients.

**How it showed.** With a shared function that is not pure, the run was "verified", and both replays exited 106 or 107.

**Cause.** The setting was taken out of the trace, on the belief that it cannot change a log. It is used just when that belief is in doubt.

**Fix.** The trace keeps it. A run's file now differs with the setting, though its evidence does not. Version 2 files lack it, and nothing can restore
it.

**Test.** `a_run_without_sharing_is_replayed_and_audited_without_it`. The tester's case was wrong before and is right now.
