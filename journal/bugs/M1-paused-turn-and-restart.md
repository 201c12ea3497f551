# M1. A complete search misses an order after a scripted pause, or a restart after a crash

Status: fixed

Found by a tester of unchecked promises.

## How it showed

A timer that was set in the rest of a paused turn, and the 1 ms between a crash and a later `restart`, each had an order that sampling found and 40
and 23 of 40 searches did not.

## Cause

The timer was counted from the resumption, and the millisecond from the restart's line.

## Fix

A timer counts from the transition in which its node's code ran, and a restart from the crash. Either can have passed by the time that it is created,
so the solver now takes such an event to come at its deadline or at once, whichever is later. An action that need not wait starts a transition all the
same, if it could have had to at other times. Otherwise attempts would not agree on what the transitions are.

## Test

`deadlines::a_timer_counts_from_its_own_turn_even_if_a_pause_splits_that` and `a_restart_counts_its_millisecond_from_the_crash` in
`crates/seedbed/tests/exhaustive`.
