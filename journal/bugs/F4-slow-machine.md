# F4. A slow machine held up a small sweep during a night

Status: fixed

Found by the tester who checked clients' records.

## How it showed

One of four runs stayed on a machine that got 4 ms of each second, until the night was cancelled.

## Cause

Only idle slots started second copies, and a night leaves none.

## Fix

A sweep with less than its share and no run left to start has its stragglers copied into the queues of other workers, those with
the fewest late runs first.

## Test

`a_slow_machine_does_not_hold_up_a_small_sweep_during_a_night`.
