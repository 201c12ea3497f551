# AQ6. Beside another sweep, a short one with `--for` got 1% of the fleet

Status: fixed

Found by a tester of suspected losses and holes.

## How it showed

With `--for 8s` and runs of milliseconds, it had 39 verdicts against the other's 3,038, and was green.

## Cause

On a busy fleet it was admitted a run for every 32 slots, and more only as its runs ended. Each of those waited behind the other
sweep's queue.

## Fix

It is admitted enough runs to fill its share of the workers' queues, once their time is known. After a failover, up to two more
seconds' worth of runs count as started.

## Test

`a_short_night_of_short_runs_gets_its_share_at_once`.
