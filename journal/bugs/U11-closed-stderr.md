# U11. A command panicked if its stderr could not be written

Status: fixed

Found by the tester of a team's week.

## How it showed

With stderr on a closed pipe or a full disk, `run` and `replay` exited 101, which means that the build did not compile, and wrote
no reports.

## Cause

`say` used `eprint!`, which panics when the write fails. The warning that logging changed a run did too.

## Fix

Both ignore a failed write. There is nowhere left to report it, and the exit status and the reports still carry the result.

## Test

`a_stderr_that_cannot_be_written_costs_no_report_and_no_status`.
