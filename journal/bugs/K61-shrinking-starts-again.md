# K61. A schedule of faults stopped because shrinking starts again with each attempt

Status: open

Found by a reading of the project's own journal and manual.

## How it showed

A run that took 22 s to shrink gave no verdict for 60 s, on two starved workers of which one was broken every few seconds. The
journal blamed the suite.

## Cause

A lost attempt's shrinking is lost with it.

## Fix

None. The product kept its promise: faults cost time, every run got its verdict once they ended, and the history held. What
stopped was the schedule's own wait for progress, which assumes that some run can finish between two faults. No system can promise
that for a run that is longer than the gaps, short of saving half-done shrinking, which is a new feature. The stored alarm keeps
such a run from passing meanwhile.

The suite and the patience of `.ci/faults` were not changed for it. The schedule in question was a manual one, and was not played
again, so this stays open: the argument has no run behind it.

## Test

`a_failure_whose_worker_was_lost_cannot_pass_and_can_still_be_confirmed` covers the part that is promised.
