# S10. The run ends with the span of a `command_within`, whatever is owed

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

A scenario had an `after_each`, then a `command_within`, and returned. The node never answered, and 20 of 20 seeds passed. In another, a fault had the
node down when the span ended, so the command was never given and a window never opened.

## Cause

Only deadlines that were set before the scenario returned prolonged the run, and nothing waited for an overdue command. A trigger counted as reached
even if the run ended before its deadline.

## Fix

A command in a span is the scenario's own action, so the scenario now counts as returned only once every span has ended and every command has been
given to a node that will run again. A trigger that comes later still does not prolong the run, since one that repeats would do so for ever. But it no
longer counts unless it is judged, so a check that has only such triggers is unmet. [AA7](AA7-late-trigger.md) has since made the run wait for those too.

## Test

The last three tests of `races.rs` in `seedbed-sim`, and the model of scenarios.
