# TA5. Shrinking removes peers that answered before an unrelated wait

Status: fixed

Found by a tester of the core.

## How it showed

A node fetched a value from replicas, the scenario waited for something else, and the bug then lost the value. The shrunk schedule had no replica, and failed on the fix.

## Cause

Silence begins at the earliest moment that earlier checks survive. That was after the replicas had answered, so the check seemed to need none. The bug needed no fault, so no control guarded the candidates.

## Fix

Silence alone is no longer evidence. Nodes go only if a control passes, and then each candidate's control shows whether it has peers enough. A failure that needs no fault keeps every node.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking`, by its bug `DropsValue` with the wait for the anchor.
