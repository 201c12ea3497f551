# N8. An `after_each` with an endless limit passes with no response

Status: fixed

Found by a tester of the simulator's core.

## How it showed

`within(Duration::MAX)` passed with a node that never answered.

## Cause

The deadline saturated to a time that never comes, and nothing looked at the owed responses when the run ended.

## Fix

Such a response must come before the run ends, as a window with no end closes there. It does not prolong the run, which could then last for ever.

## Test

`late_checks::a_response_with_no_limit_must_come_before_the_run_ends` in `seedbed-sim`.
