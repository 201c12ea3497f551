# T17. `fetch --with-build` left a build that could not be executed

Status: fixed

Found by the tester of the clients.

## How it showed

A kept build had lost its execute bit. Fetching it again exited 0 and changed nothing.

## Cause

Any file of that name was accepted.

## Fix

A kept build is replaced unless it can be executed, also by `run` and `sweep`. A download checks its digest too, once for each
command.

## Test

`fetching_again_mends_the_build_and_leaves_no_failure_of_the_run_before`.
