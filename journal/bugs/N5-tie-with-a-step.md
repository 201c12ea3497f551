# N5. A search's failure is `diverged` if a declared step ties with another event

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A timer and a declared restart were due at one instant, and the failure needed the restart first. 7 of 20 seeds were `diverged`.

## Cause

A replay queues such a step twice, from the schedule and from the declaration. The decision that puts it first was spent on the copy that does
nothing.

## Fix

That copy takes no part in a tie. Nor do the simulator's wakes and promotions, which can also differ between an attempt and its replay.

## Test

`parts::a_failure_that_needs_a_tie_with_a_declared_step_replays` in `crates/seedbed/tests/exhaustive`.
