# T15. `junit.xml` was green although the command exited 1

Status: fixed

Found by the tester of the clients.

## How it showed

With `--json` on a full disk, a sweep of passes exited 1 beside a green `junit.xml`.

## Cause

The reports were written without knowing of the command's error.

## Fix

The error becomes a red case. The file is written after the other reports, and again if printing the summary then fails.

## Test

`a_command_whose_output_cannot_be_written_leaves_no_green_junit`.
