# TD5. The past had nodes that were declared later

Status: fixed

Found by a tester of the fixes of N4 and N14.

## How it showed

A late `after_each` for "some node is down" passed although none ever was, and one for `agreed` failed, if the actions ended by starting a node.

## Cause

`nodes`, `declared` and `is_present` ignored the position that the view shows, so the new node was down in all of the past.

## Fix

A node is in the past only from its declaration on.

One of the tester's cases is left as it is. If a node joins between the actions and the line of `never(…).after(agreed(…))`, agreement lapses until it
has published, so the window opens there. A late opener opens where it came to hold without a break.

## Test

`the_past_has_no_node_that_was_declared_later` in `tests/sim/late_checks.rs` of `seedbed-sim`. It was written with the fix, and not seen to fail
without it.
