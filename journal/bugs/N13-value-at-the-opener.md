# N13. An `after` window misses the value that stood at its opener

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A node with a bad value emitted the opener, and published a good value later in that turn. `always(good).after(opener, …)` passed if it was written
after the command.

## Cause

The values at an old opener were read back from the publications of the same turn. One from an earlier turn was gone.

## Fix

They come from the replaced values that each node now keeps: see [N4](N4-events-before-the-opener.md). The manual's rule stays, that a value which a
later turn replaced before the line does not count.

## Test

`late_checks::a_window_has_the_value_that_the_openers_own_turn_replaced` in `seedbed-sim`.
