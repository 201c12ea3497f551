# AP3. The report of a night with `--for` counted runs that never started

Status: fixed

Found by a tester of the pages.

## How it showed

The page said "PASS 2,000 runs" above a wholly green bar, though 303 ran. The `report.json` of `run --for` had a plan of 100,000
and `not_started` 0.

## Cause

The heading gave the size of the plan, and the totals left those runs out.

## Fix

The heading counts the runs that started. The totals and the bar have the others, and so has the `report.json` of `run --for`. It
costs nothing.

## Test

`the_page_claims_nothing_for_runs_that_did_not_start_or_finish`.
