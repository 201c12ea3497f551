# U12. The sample workflow was red on the night after a failed build

Status: fixed

Found by the tester of a team's week.

## How it showed

`compare` exited 2 for want of the last night's `report.json`.

## Cause

The workflow took the last completed night, whatever it had uploaded.

## Fix

It takes the latest of ten nights that has a report, or says that there is none.

## Test

None. The workflow needs GitHub to run, so the change was only read.
