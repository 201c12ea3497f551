# AM5. Runs that did not finish or start turned a `sometimes` of correct code into exit 100

Status: fixed

Found by a tester of the clients.

## How it showed

Only a large run, or a late seed, met a `sometimes`. When that timed out, or had no time under `--for`, the sweep failed.

## Cause

Only pending runs, and known ones that were cut short, were allowed for.

## Fix

An inconclusive run of the scenario is too, and gives 106 by itself. If runs had no time to start, the `sometimes` is an objection
of status 106. So a night with `--for` gives 106, and not 100, for one that can never hold.

## Test

`a_sometimes_that_a_missing_run_might_have_met_is_neither_a_failure_nor_green`.
