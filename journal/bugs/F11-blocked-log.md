# F11. A leader whose stderr was blocked dispatched nothing

Status: fixed

Found by the tester who checked clients' records.

## How it showed

With its stderr on a pipe that nobody read, the leader accepted a sweep and leased none of it, while its heartbeats went on.

## Cause

The thread that logged also wrote, so the dispatcher blocked.

## Fix

The queue of [F2](F2-log-write-aborts.md). Beyond 8,192 waiting lines, further ones are dropped.

## Test

`a_log_that_cannot_be_written_stops_neither_a_coordinator_nor_a_worker`.
