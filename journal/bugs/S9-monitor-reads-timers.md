# S9. The reduction takes two turns to be independent although a monitor can tell their order

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

A monitor read one node's `pending_timers` at another's event. The search was complete after one attempt and passed, and `guided` failed 40 of 100.

## Cause

A turn that only sets a timer or allocates leaves no entry, and counted as private to its node.

## Fix

A transition in which anything reads `pending_timers` or `live_bytes` is ordered with every other. The other readers of a view were listed, and each
reads something whose change is logged.

## Test

`parts::turns_are_ordered_with_a_monitor_that_reads_their_timers` in `crates/seedbed/tests/exhaustive`.
