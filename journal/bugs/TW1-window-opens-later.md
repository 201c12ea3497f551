# TW1. A true fix after which the window opens later was stale

Status: fixed

**Found by** a tester of the fixes to adapted replays and ids. No release had it.

**How it showed.** A node announced that it was ready before its last load, and the fix announces it after. `--adapt` said that the check was no longer made at that time.

**Cause.** TQ7's fix took the violating event's return, outside the window, for an edit of the scenario. Here it rightly returns.

**Fix.** That alone counts only if the window is gone, or if no condition, wait or poll comes before it. Otherwise the whole transcript must agree.

**Test.** `edits::a_fix_may_open_a_window_later_or_skip_a_check_and_outlives_one_more_node`. It has not been run without the fix; the tester's script was.
