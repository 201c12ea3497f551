# BC5. A resumed sweep abandoned its audits if its second machine joined a few seconds late

Status: fixed

Found by a tester of the fleet.

## How it showed

After a restore, one of two workers started 15 s after `seedbed resume`. Most audits were abandoned, and correct code exited 106.

## Cause

The wait for a machine that a sweep has had counted from a departure or a takeover, and a resumed sweep has seen neither.

## Fix

It counts from the sweep's opening too. It costs nothing.

## Test

`a_resumed_sweep_waits_for_the_machines_that_it_has_had`.
