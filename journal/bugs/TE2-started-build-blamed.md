# TE2. One broken worker closed the runs of a build that had started elsewhere

Status: fixed

Found by a tester of the fixes to workers.

## How it showed

The sound worker was restarted during a sweep's first run. A worker that lacked a library then closed all four runs as
inconclusive.

## Cause

The fix of W6 took a build to have started only once a job had finished, and the sound worker's lease had gone with it.

## Fix

A build is never blamed once a worker that held one of its jobs has left without saying that it failed to start, nor by a leader
that took the sweep over. A time limit was the other choice, but a slow download looks like a start. The cost: after such a fault,
a build that starts nowhere waits, with its attempts listed, until it is cancelled.

## Test

`a_build_is_not_blamed_if_it_may_have_started_on_a_worker_that_has_gone`.
