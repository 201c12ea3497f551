# AM6. `fetch` said for ever that a finished night's unstarted runs have no verdict yet

Status: fixed

Found by a tester of the clients.

## How it showed

Fetching all the runs of a green night with `--for` exited 106.

## Cause

It took every run without a verdict for pending.

## Fix

It tells pending runs from those that did not start, and from those of a sweep that was cut short. A range that lacks only the
second kind exits 0. It costs nothing.

## Test

`fetch_does_not_wait_for_runs_that_had_no_time_to_start`.
