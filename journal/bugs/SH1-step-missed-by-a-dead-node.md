# SH1. A schedule fails on the fix, because the bug had its node down when a declared step came

Status: fixed

Found by a developer, by reading, while fixing N1. The property test then showed it in 5 of 60 seeds.

## How it showed

A node panicked, a declared prompt found it down, and a later check missed the prompt's effect. Both schedules of that later failure failed on the fix.

## Cause

A step that does nothing is not recorded. An adapted replay took only the declared steps that its schedule lists, or that come after the failure. So the fixed node was up, and never got the prompt.

## Fix

Shrinking no longer omits declared steps, so a new artifact tells an adapted replay to take them all. `--without` still leaves one out. Files that earlier releases stored are adapted as before,
since their schedules may omit steps on purpose.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking`, by its bug `Crashes`.
