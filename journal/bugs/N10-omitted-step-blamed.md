# N10. A kept schedule fails a later check, because it omits a declared step

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A scenario declared a restart, and checked at its end that the node came back. An unrelated failure shrank to a schedule without the restart. On the fix, that failed the last check.

## Cause

An adapted replay excused a later check only if the schedule left nodes out.

## Fix

There are two, and either is enough for this case. Shrinking now [keeps declared steps](N1-declared-fault-deleted.md). For files that were stored before, the excuse puts back steps as well as nodes.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking`, by its bug `Complains` and the check "came back". That covers new files only.
