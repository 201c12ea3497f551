# N14. An `after_each` accepts a value that came after its deadline

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A release took 100 ms, and the wanted value came at 80 ms. An `after_each` with a limit of 50 ms passed if it was written after the release.

## Cause

For an old trigger, the response was tested against the present.

## Fix

Every monitor, and so every `after_each`, now reads old events with the view turned back: values, boots, pauses, exits, cuts and the clock. Its alarms
for that time sound in their places. Comparing only the time of the value's publication would have mended this case, but not `state`, `lasting`, or a
value that came in time and was then replaced. Addresses, timers and memory are still shown as they are now. A late failure is now logged at the
check's line, and not when time next passes.

## Test

`late_checks::a_response_is_judged_by_the_values_of_its_own_time` and `a_later_crash_pause_or_cut_is_no_response` in `seedbed-sim`. Each plays the
check before and after the actions, and demands one verdict.
