# AM2. A failing seed in two tables made `wait` exit 1 now and then

Status: fixed

Found by a tester of the clients.

## How it showed

5 of 20 calls of `wait` on a green sweep said "No such file or directory".

## Cause

Equal runs have one file name. Both writers removed the files of its later failures, in order to write them again.

## Fix

Those are removed only if the file held another run. It costs nothing.

## Test

`equal_runs_can_be_written_at_once`.
