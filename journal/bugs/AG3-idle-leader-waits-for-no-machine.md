# AG3. A leader that took over no open sweep accepted audits on their runs' own worker at once

Status: fixed

Found by the tester who checked clients' records.

## How it showed

The second of two machines joined a new leader 4 s late. A sweep whose runs fail only there had been audited on the first by then,
and exited 0.

## Cause

A new leader knew nothing of the last one's workers, and waited for them only if it inherited a sweep.

## Fix

The ledger stores whether the fleet has one machine or several, counting one that is expected back. A new leader treats the last
one's workers as having just left: audits wait 5 s for another worker, and 65 s for a second machine unless one joins sooner.
Waiting after every election was simpler, but would have added 5 s to each local sweep. A ledger of an earlier format is taken to
have had several machines, so a cluster of one machine waits 65 s for its audits once, just after the upgrade.

## Test

`a_leader_that_takes_over_no_sweep_waits_for_the_last_ones_workers`.
