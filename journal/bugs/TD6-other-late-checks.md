# TD6. Other late checks missed what had happened

Status: fixed

Found by a tester of the fixes of N4, N13 and N14.

## How it showed

A late window opened too late if its opener had passed from one node, or one half of an `or`, to another. A `state` missed the value that the opener's
own turn replaced. A late `after_each` missed that a gate had held a datagram which it then released.

## Cause

An opener looked back only through the nodes and halves that hold now. The replaced values were shown as events, which `state` does not read. A gate
knew only what it holds now.

## Fix

A condition can say whether a state is enough for it, and an opener looks back while that is so. The view shows the opener's state along with the
replaced values. A gate remembers what it has let go for as long as the log is kept.

## Test

Three tests at the end of `tests/sim/late_checks.rs` of `seedbed-sim`. They were written with the fix, and not seen to fail without it. The model has
the rule for openers.
