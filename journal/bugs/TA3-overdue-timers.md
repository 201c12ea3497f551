# TA3. After a pause inside a turn, a later timer fired before an earlier one

Status: fixed

Found by a tester.

## How it showed

A turn that a pause had split set timers of 100 ms and 200 ms. After a pause of 1 s the second fired first, in 45 of 100 seeds.

## Cause

Both were queued for the time of the resumption, and so were ordered by their ids.

## Fix

Such a timer takes its place by its deadline among the inputs that waited. A search that would have to vary that place names a gap.

## Test

`timers_that_fall_due_while_a_pause_splits_their_turn_fire_in_order` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It was written with the fix,
and not seen to fail without it. The model has the same rule.
