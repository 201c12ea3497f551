# M18. `fetch` left another run's later failure beside a file

Status: fixed

Found by the tester of unchecked promises.

## How it showed

After a run with two failures and then one with one were fetched to the same name, `run.failure2.seedbed` was still there.

## Cause

`fetch` removed nothing.

## Fix

It reads the file that it replaces, and removes that run's later files if they are unchanged. A file that the user has shrunk or
written stays.

## Test

`fetching_again_mends_the_build_and_leaves_no_failure_of_the_run_before`.
