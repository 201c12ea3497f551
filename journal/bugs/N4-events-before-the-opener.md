# N4. An `after` window takes in events from before its opener

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A node served, then published that it was closed, and then got a command that did nothing. `never(served).after(published(closed), …)` failed, and
with `served` as its witness it passed.

## Cause

A value that is not from its node's latest turn holds on entry. A new window is entered at the end of the previous wait, so it opened there and was
shown everything since.

## Fix

The window now looks for its opener first, and asks it from which position of the log it has held without a break. Only later events are shown. To
answer that, each node keeps the values and states that it has lately replaced, and a view can be turned back to any position since the previous wait.
`state`, `agreed`, watches, groups, `and`, `or` and users' own conditions had the same fault, and one default method covers those that only read the
view.

Opening at the window's line would have been simpler. It was rejected on paper, since a node that serves after it has closed, and before the line,
would then pass.

It costs one more allocation for each publication. That was not measured.

## Test

`late_checks::a_window_sees_the_events_after_its_opener_and_no_others` in `seedbed-sim`, for seven kinds of opener, and
`an_event_before_the_opener_is_no_witness`. The model of scenarios now writes checks after their events too. That showed a mistake in the model itself
on 6 of 3,000 seeds: it ended a wait for `agreed` or `state` one event early.
