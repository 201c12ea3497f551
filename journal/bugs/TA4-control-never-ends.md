# TA4. A failure is `inconclusive` because one of the shrinker's controls does not end

Status: fixed

Found by a tester of the core.

## How it showed

A scenario polled until a node had joined, and then failed a check, all within 0.2 virtual seconds. After five minutes the run was `inconclusive`, with no artifact.

## Cause

Controls had no limit in virtual time. In silence the node never joined, so the scenario polled for ever. Time went on, which looks like a slow machine, and the whole try was given up.

## Fix

Stopping soon after the failure's time would do for silence, but a control must run to the scenario's end, and nobody knows when that is. It may have none, if a loop waits for a fault.
So the first control gets 10 s beyond the failure, and then eight times as long, up to 85 minutes, for as long as the events so far say that one attempt fits in the budget. One that has not
ended has not passed, and the nodes stay. Every later control and silence stops 10 s after the time at which the first ended.

A silence that left the scenario waiting used to count as evidence that the check holds. It now counts only if the check was reached.

A control that is repeated costs up to about twice what it did. That was not measured.

## Test

`a_control_that_would_never_end_is_given_up` in `seedbed`'s `shrinking` polls for an answer, and for a fault.
