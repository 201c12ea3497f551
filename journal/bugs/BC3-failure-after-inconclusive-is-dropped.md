# BC3. A failure that arrived after its run's `inconclusive` verdict was dropped

Status: fixed

Found by a tester of the fleet.

## How it showed

A worker saw a panic while it was cut off, and a slower one used up the run's tries. The alarm was confirmed, and no report named
the check.

## Cause

The ledger ignored every alarm of a run that was not green already.

## Fix

An alarm whose check the verdict's reasons do not name is stored as a mismatch, so the sweep exits 107 and names it. It costs one
read of a small trace.

## Test

`a_failure_is_named_by_an_inconclusive_verdict_or_beside_it`.
