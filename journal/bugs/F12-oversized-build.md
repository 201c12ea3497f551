# F12. A build that did not fit on the workers' disks stopped other sweeps

Status: fixed

Found by the tester who checked clients' records.

## How it showed

A worker that could not store one sweep's build did none of another's runs, if the first had the lower id.

## Cause

Each failure benched the worker from everything, and the one job that it got afterwards came from the same sweep.

## Fix

A worker's own faults are counted for each sweep, and bench it from that sweep alone. A worker whose disk is broken for all now
fails three attempts of each sweep, and not three in all.

## Test

`a_worker_that_cannot_store_one_build_goes_on_with_other_sweeps`.
