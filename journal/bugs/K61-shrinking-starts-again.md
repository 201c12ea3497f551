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

The situation was played again with real processes. A failure that took 9 s to its verdict got none while its only worker was killed twelve
times, every 4.5 s. It was saved as `fail` 8 s after the last death, so no try had been used.

Shrinking is deterministic, so a worker could keep each trial's result on its disk and catch up quickly. That would help only where the same machine comes back, and a stored result would then
stand for an attempt that this try never made. It was not built.

Two cheaper ways were examined. Sending a run that is lost again and again to the back of its sweep lets the others go first, but the schedule would
stop all the same once only such runs were left. Cutting the shrinking short after some losses would make a run's file depend on the fleet's
faults, and it must be the same on any machine.

The suite and the patience of `.ci/faults` were never changed for it: the history of each shows no change since the schedules were first added.

## Test

`a_failure_whose_worker_was_lost_cannot_pass_and_can_still_be_confirmed` covers the part that is promised. The expected failure
`ledger/shrinking-starts-again.py` is the situation above, and is broken unless the run fails in the end.
