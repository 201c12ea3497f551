# TW5. A true fix was stale if it skipped the branch that has the check

Status: fixed

**Found by** a tester of the fixes to adapted replays and ids. No release had it.

**How it showed.** A scenario failed a check only if a timer was left. The fix sets no timer, and the transcript has no timers.

**Cause.** TQ7's fix took a missing `check` and an equal transcript for a check that had been removed.

**Fix.** That rule is undone for `check`, and stays for windows and waits, which seldom stand in such a branch. The two edits give the same run, and a true fix that is red for ever was judged worse than a removed check that passes. The latter is in TO2.

**Test.** `edits::a_fix_may_open_a_window_later_or_skip_a_check_and_outlives_one_more_node`. It has not been run without the fix; the tester's script was.

**Later.** Such a fix looks just like a removed check, and is stale again. That is no longer red for ever, since there is `keep --confirm` (see [rediscovery](../rediscovery.md#the-same-test)).
The test is now `edits::a_fix_that_ends_a_poll_or_skips_a_check_is_stale_until_it_is_confirmed`.
