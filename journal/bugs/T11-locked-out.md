# T11. A lock on `--out` hung the command

Status: fixed

Found by the tester of the clients.

## How it showed

`flock out seedbed run --out out` waited for ever, in silence.

## Cause

The command waited for a shared lock on the folder.

## Fix

It waits 2 s, which is enough for another command to finish clearing the folder, and then goes on. Under another program's lock,
earlier artifacts stay. Earlier reports are still removed.

## Test

`a_folder_that_another_program_has_locked_is_used_all_the_same`.
