# N1. Shrinking deletes a declared fault that the check relies on

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A scenario declared that bob dies, and checked that ada forgets him. The failure shrank to no decisions, so bob was alive, and the schedule failed on the fix.
A declared restart with a wipe likewise shrank to one without.

## Cause

Controls had no faults at all, so they could not see what a check needs from a declared one. A control that failed was taken to mean that the bug needs no fault,
and one that passed allowed every change.

## Fix

Every candidate and every control takes all declared steps, as they were declared. We first meant to let a step go if the control passes without it. That fails
for a bug which ignores the step: delete "be strict", and a duplicate is rightly counted twice, although the control passes. So only `allow_any_workload` lets steps go.
[The design](../keeping-the-bug.md#only-with-evidence) has the costs.

A group is named "after a restart" if its shrunk schedule has one, so keeping steps would have changed ids that users have listed. One more attempt for each kind of declared
fault now finds those that the failure can spare, and the artifact lists them. They stay in the schedule, and do not name the group.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking`, and `a_declared_fault_that_a_failure_can_spare_does_not_name_its_group`.
