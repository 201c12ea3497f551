# D1. A watch that nothing waited for checked nothing

Status: fixed

Found by a developer who read the closing notes of earlier work.

## How it showed

A scenario watched for an answer, and never waited for the watch. The node never answered, and the run passed.

## Cause

Only a wait or a window judges a watch.

## Fix

A watch that never held, and that nothing ever took or asked, fails `checks-complete` at its line. One that held is let be.

That at first failed three of Larkspur's tests, since the kit makes a watch for every request and a scenario may ignore it. So a watch can be
`optional()`, and the kit's are.

## Test

`a_watch_that_never_held_and_that_nothing_waited_for_fails_the_run` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It was written with the fix, and
not seen to fail without it.
