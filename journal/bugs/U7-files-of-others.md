# U7. Commands deleted or replaced files that seedbed never wrote

Status: fixed

Found by the tester of a team's week.

## How it showed

`run` with a misspelt scenario removed another tool's `junit.xml`, `report.html`, `report.json` and `summary.md` from `--out`.
`view --out` and `log --pcapng` replaced the artifact that they read, a named pipe, or a symbolic link.

## Cause

The four reports were removed by name. Only `replay --adapt` compared its output with its input. `write_whole` renamed over
whatever had the name.

## Fix

A report is recognised by its contents, as pages already were. Listing reports in `.seedbed-files` was the other choice. It would
have left an earlier release's green report beside a new result, and removed a file that another tool had since written under a
listed name.

Not removing a foreign `junit.xml` is only half of it, since a run that does begin would write over it. So the command exits 2
before any run begins, and checks again before each write. That costs a team whose other tool shares the folder and the name one
change of `--out`. Reports are now written whole, so a full disk cannot leave half of one that the next command would take for a
stranger's.

`write_whole` follows a link, and writes into a pipe or a device. One function refuses an output that is the command's input.

## Test

`another_tools_reports_are_neither_removed_nor_replaced` and `no_command_writes_over_its_input_or_replaces_a_pipe_or_a_link`.
