# K61. A run that outlasts the gaps between its workers' deaths gets no verdict

Status: limit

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

Shrinking is deterministic, so a worker can keep each trial's result on its disk and catch up quickly. That was built: each ending went to a file named by the build and the attempt, which the next try read in
place of executing it. Files came out the same, and the bug stayed. These are single trials, with the gaps counted in the worker's processor time:

| Run | Running, then confirming | With every trial stored | The worker is killed |
| --- | --- | --- | --- |
| The case below | 8.2 s and 0.04 s | No quicker | Every 4.5 s: no verdict after 12 deaths, and no trial reached |
| `network`, seed 1, 40 nodes, `part-cap-too-low` | 3.0 s and 17.6 s | 2.6 s and 7.7 s | Every 10 s: no verdict after 8 deaths, with 647 of 941 trials stored |

So the case below hardly shrinks at all. Its time is one attempt, which goes on past the failure, and nothing short of saving a running process lets that outlive its worker. In the second run, half of the time is left.
That half is the run and the replays that confirm its failures, and a replay that is read from a disk confirms nothing. The store would thus help only gaps between half of a try and all of it, on a machine that comes back. It
would also need a bound on its size, and would put [a disk that may hang](UC4-hung-disk-takes-a-workers-slot.md) into every trial. It was taken out again.

Two cheaper ways were examined. Sending a run that is lost again and again to the back of its sweep lets the others go first, but the schedule would
stop all the same once only such runs were left. Cutting the shrinking short after some losses would make a run's file depend on the fleet's
faults, and it must be the same on any machine.

What is left is to save a running process, and that cannot be done safely. An attempt is the user's native code, with its stacks, heap and addresses. Restoring it
elsewhere needs privileges that runs must not have, and a failure that is confirmed in a restored process has not been confirmed in a fresh one. A verdict therefore needs one worker
that lives as long as one try. The leader already prefers any machine that has not lost the run three times.

The suite and the patience of `.ci/faults` were never changed for it: the history of each shows no change since the schedules were first added. A developer who wrote neither
checked that again. The schedule that stopped was a single trial with a suite of its own, which the history does not hold, so it cannot be run in its first form.

## Test

`a_failure_whose_worker_was_lost_cannot_pass_and_can_still_be_confirmed` covers the part that is promised. The expected failure
`ledger/shrinking-starts-again.py` is the situation above, and is broken unless the run fails in the end.

Saving the failure before shrinking would not mend that case either, since its time goes to the one attempt. It would also make a run's file depend on the faults.
