# AF4. The `rerun` command of an ignored test ran nothing, and passed

Status: fixed

Found by a tester of bad input and large sizes.

## How it showed

The printed command said "0 passed; 1 ignored", and exited 0.

## Cause

It lacked `--include-ignored`.

## Fix

Every such command has that flag. It costs nothing.

## Test

`a_red_test_prints_commands_that_show_its_failure_again`, whose planted test is ignored.
