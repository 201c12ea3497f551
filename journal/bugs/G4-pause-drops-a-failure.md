# G4. A pause of one worker turned a failed run green

Status: fixed

Found by the tester of suspected losses.

## How it showed

A worker was paused, or its link stalled, as its run failed. A second copy passed elsewhere, and the sweep stayed green after the
worker was back.

## Cause

Three things dropped the failure once `Cancel` had been read: the worker forgot the alarm (F8), it ignored the alarms and results
of cancelled attempts, and the runner answered `Cancelled` even when it had read a whole ending.

## Fix

A cancelled attempt's alarm is raised, and its result is reported. A job has one attempt at a time on a worker, so that it still
has one report. The runner keeps an ending that it has read.

That alone would leave a hole. A failure's ending holds its schedule, and may not fit in the pipe, so killing the build at once
can cut it off. The kill therefore comes 0.2 s after the cancellation, which is the cost: a cancelled slot is free that much
later. An attempt that is killed before anyone has read its failure is still unknown, like one killed before it failed.

## Test

`a_result_that_beats_its_cancellation_is_the_jobs_one_report`, F8's test, and the seeded histories, where a quarter of the
cancelled attempts now end first. The delay has no test of its own.
