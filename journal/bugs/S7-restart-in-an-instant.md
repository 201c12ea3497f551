# S7. A search places no restart between some turns of one instant

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

Searches were complete and passed although `guided` failed by a restart between a command and the timer of no length that it set, or between two
inputs that had waited through a pause.

## Cause

A fault was offered from 1 ns after the turn that made it possible. The inputs that waited are all part of the resumption's transition.

## Fix

A fault is offered from that very instant, and a schedule's step can be due at time zero. The second case is a gap: such a restart needs a step that
follows an event and not a time, which the solver has no way to express. It is noted only if the attempt has a fault left to place, so a search of one
pause stays complete.

## Test

`parts::a_restart_can_come_before_a_timer_of_no_length`, and the case `backlog` of `gaps.rs`, in `crates/seedbed/tests/exhaustive`.
