# TA8. Two logs that differed in a partition had one hash

Status: fixed

Found by a tester.

## How it showed

`diff` called two runs the same that cut different links, if no datagram crossed either.

## Cause

The hash had no detail for a partition.

## Fix

It has the sides and the direction. So every run with a partition has a new hash.

## Test

`the_hash_tells_partitions_apart` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It was written with the fix, and not seen to fail without it.
