# M27. A search's failure is `diverged` if a step that does nothing ties with it

Status: fixed

Found by a tester of unchecked promises.

## How it showed

A restart was declared for the instant of two timers, of a node that was down already. 7 of 40 seeds were `diverged`.

## Cause

Breaking a tie is logged. The step took part in the search's tie, but did nothing and so was not recorded, and the replay had one tie fewer.

## Fix

A step that has been in a broken tie is recorded even if it does nothing. Leaving such a step out of the tie would not do, since whether it does
anything can depend on the order. Shrinking removes it.

## Test

`parts::a_failure_that_needs_a_tie_with_a_declared_step_replays` in `crates/seedbed/tests/exhaustive`.
