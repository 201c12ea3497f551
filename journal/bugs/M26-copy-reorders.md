# M26. A copy stood in for its lost original, and so reordered a link

Status: fixed

Found by a tester.

## How it showed

With `duplicate` and `partition` allowed, and not `reorder`, 48 of 100 seeds delivered a number for the first time after later ones.

## Cause

Only a dropped datagram had no copy. One that was lost on arrival, to a partition, a NAT, an MTU or a node that was down, still had.

## Fix

On a link that keeps order, a strategy's copy is lost if its original is lost, and a damaged datagram has none.

## Test

`a_copy_does_not_stand_in_for_a_lost_original_on_a_link_that_keeps_order` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It has a case for each way of losing the original:
a partition, a restart with and without pauses, the two together, damage, an MTU and a NAT, and each must really lose some and copy some. It fails at the partition with the rule for lost
originals switched off, and at the damage with the other rule off. The model of scenarios has the same rule.
