# AA10. A known wrong value hid the other half of an `or` inside a watch or an `and`

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** A listed bug left a value wrong, and a new one emitted a forbidden event. With the `or` in a watch, 20 of 20 runs were green.

**Cause.** A watch held for ever once it had held, and neither it nor an `and` passed on which alternative that was.

**Fix.** Both pass it on. A window that has failed for a watch goes on to judge the watch's own condition. Such failures now name their alternative, so their ids change.

**Test.** `a_value_that_stays_wrong_hides_no_other_half_of_an_or_at_any_depth` in `seedbed-sim`, which failed before the fix.
