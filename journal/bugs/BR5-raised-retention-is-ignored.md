# BR5. A raised limit of retention was ignored without a word, and sweeps went on being deleted

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** `max_ended_sweeps` was raised from 2 to 100 in every file, and two sweeps were then deleted.

**Cause.** The settings were read once, although the same file's addresses are read each second.

**Fix.** An edit that keeps more takes effect at once. Any other edit of `[ledger]` is answered with a warning that it needs a restart, so a slip of the editor deletes nothing. `keep_days = 0` is warned of at the start.

**Test.** `an_edit_raises_the_retention_at_once_and_never_lowers_it`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
