# TD5. The past had nodes that were declared later

Status: fixed

Found by a tester of the fixes of N4 and N14.

## How it showed

A late `after_each` for "some node is down" passed although none ever was, and one for `agreed` failed, if the actions ended by starting a node.

## Cause

`nodes`, `declared` and `is_present` ignored the position that the view shows, so the new node was down in all of the past.

## Fix

A node is in the past only from its declaration on.

That left one of the tester's cases. If a node joined between the actions and the line of `never(…).after(agreed(…))`, agreement lapsed until it had
published, so the window opened there and passed what came before. Now `agreed` looks back past a newcomer that has no value yet, to the first position
at which all did agree.

Looking past every such node was rejected on paper. Nodes that are started in a row would then agree as soon as the first had published, and a window
against reboots would fail on the second one's boot. So a newcomer is a node that is declared once time has passed or a command has been given. A node
that `among` names, or one that publishes another value first, is still a break.

## Test

`the_past_has_no_node_that_was_declared_later` in `tests/sim/late_checks.rs` of `seedbed-sim`. It was written with the fix, and not seen to fail
without it.

`a_node_that_joins_and_agrees_does_not_put_off_a_window`, in the same file, has the last case and the nodes that are started in a row.
It fails with the fix switched off.
