# TA6. A closure that drew from `rand` and skipped prompts did not replay

Status: fixed

Found by a tester.

## How it showed

Every failure of such a scenario was `diverged`.

## Cause

A skipped prompt was not recorded, so a replay did not make that call, and later calls drew other values.

## Fix

A prompt that a `prompt_with` closure skips is kept in the schedule, marked as skipped. Schedules of such scenarios are longer before shrinking.

## Test

`a_replay_makes_every_call_of_a_closure_that_skips_prompts` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It was written with the fix, and not
seen to fail without it.
