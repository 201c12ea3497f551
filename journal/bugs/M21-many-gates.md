# M21. Released gates were tried on every datagram

Status: fixed

Found by a tester.

## How it showed

A script that adds and releases a gate in each round took 1.1 s for 20,000 rounds, and 14 s for 80,000.

## Cause

The network went through every gate that there had ever been.

## Fix

It keeps a list of the gates that can still catch something.

## Test

`gates_that_have_been_released_cost_nothing` in `tests/sim/growth.rs` of `seedbed-sim`. It was written with the fix, and not seen to fail without it.
