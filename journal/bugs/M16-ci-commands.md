# M16. `log`, `list` and `--json` printed commands for a CI service

Status: fixed

Found by the tester of unchecked promises.

## How it showed

`##[error]` in a node's name, a check or a parameter reached stdout as it was.

## Cause

Only stderr was made inert.

## Fix

`log` and `list` spell the character out as stories do. JSON escapes the second `#` of each pair, which reads back as the same
text.

## Test

`no_output_holds_a_command_for_a_ci_service`.
