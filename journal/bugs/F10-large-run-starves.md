# F10. A small sweep whose runs needed more memory got no slot

Status: fixed

Found by the tester who checked clients' records.

## How it showed

Beside a night of 100 MiB runs on a worker with 400 MiB, four runs of 220 MiB waited until the night was cancelled.

## Cause

The run fitted only if two slots were free at once, and each freed slot went to the next sweep that fitted.

## Fix

At each tick, a sweep with less than its share reserves up to its share of the workers, among those where its next run does not
fit. They take no other sweep's leases until it does. The cost is their idle slots meanwhile, for as long as their running
attempts last.

## Test

`a_small_sweep_of_large_runs_gets_room_beside_a_night`.
