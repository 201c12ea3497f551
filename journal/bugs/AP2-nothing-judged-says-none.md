# AP2. A report of runs that never finished said that no check went unexercised

Status: fixed

Found by a tester of the pages.

## How it showed

With a limit of 50 ms no run finished, and the page listed "None" under checks never exercised and faults that never occurred.

## Cause

An empty list was taken for a clean one.

## Fix

Both say that no run was judged. It costs nothing.

## Test

`the_page_claims_nothing_for_runs_that_did_not_start_or_finish`.
