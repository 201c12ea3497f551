# TW4. A confirmed fix turned stale once the scenario gained a node

Status: fixed

**Found by** a tester of the fixes to adapted replays and ids. No release had it.

**How it showed.** A fix met a wait sooner. With one more idle node, the schedule was said to end too soon.

**Cause.** TO2's transcript took any first difference of the scenario's for a cut, even one more boot at the start.

**Fix.** What the scenario does at time zero is not compared. And the transcript is not asked if the failure came in a wait that begins as it did and is now met. One more command in the middle of a run still makes a fix stale if that ends a poll, which is in TR3.

**Test.** `edits::a_fix_may_open_a_window_later_or_skip_a_check_and_outlives_one_more_node`. It has not been run without the fix; the tester's script was.
