# N11. An idle run took time in proportion to its virtual length

Status: fixed

Found by a tester.

## How it showed

One node with one timer, and no fault allowed: 30 days took over 5 s, and two years were `inconclusive`.

## Cause

`guided` and `random` asked for a wake at every tick, whether or not they had anything to do then.

## Fix

They ask only while a fault is allowed that needs a wake. Faults that befall a datagram or a turn need none. With a restart, say, allowed, an idle
year still costs its ticks.

## Test

`an_idle_century_costs_nothing_unless_a_fault_can_strike_in_it` in `tests/sim/growth.rs` of `seedbed-sim`. It was written with the fix, and not seen
to fail without it.
