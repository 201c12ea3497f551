# TA7. A misdelivered copy beat its link's least latency

Status: fixed

Found by a tester.

## How it showed

On a link of 500 to 600 ms, a copy arrived sooner in 32 of 100 runs.

## Cause

It took the latencies of its original's link.

## Fix

It takes at least the least latency of its own.

## Test

`a_misdelivered_copy_takes_the_least_latency_of_its_own_link` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It was written with the fix, and not
seen to fail without it.
