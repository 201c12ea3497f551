# S8. A strategy's impairment lifted the scenario's own

Status: fixed

Found by a tester.

## How it showed

A node with a scripted MTU of 576 got 1,000 bytes in 56 of 100 runs. A declared MTU was gone for good once a fault had replaced it.

## Cause

The latest impairment of a kind won, and a fault's replaced a declared one.

## Fix

The scenario's own is always in force. A strategy can lower an MTU further, and otherwise passes over a node that has an impairment of that kind.
`calm` now ends an impairment before the next line, where it only queued the end.

## Test

`a_strategy_never_lifts_the_scenarios_mtu` and `calm_ends_an_impairment_before_the_next_line` in `tests/sim/kept_promises.rs` of `seedbed-sim`. They
were written with the fix, and not seen to fail without it.
