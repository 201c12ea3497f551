# ER1. A `state` that reads the clock is missed if it holds for under a millisecond between two turns

Status: fixed

**Found by** a second reader of the fixes, a model. Class: wrong pass.

**Cause.** AA2's fix tried such a test at each turn and each millisecond. A closure is opaque, and a time's number is public, so no sampling could find them all.

**Fix.** A `state` may not read `view.now()`. It asks `view.has_reached(time)`, and is tested again at the earliest time that it was told is not reached. No other answer can change before then, so this is exact.
The sampling is gone. Waits, witnesses and responses are refused too, since a missed state fails correct code there.
An opener that time made hold before its window's line now opens the window at that time, and not at the end of the previous wait.

**Test.** In `seedbed-sim`, `a_state_that_reads_the_clock_is_refused`, which failed before the fix, `a_brief_state_is_seen_in_every_role` and `a_window_opens_when_time_made_its_opener_hold`.
The model of scenarios draws states that hold for a nanosecond.
