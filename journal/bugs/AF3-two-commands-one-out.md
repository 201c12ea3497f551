# AF3. Of two commands on one `--out`, the passing one replaced the other's red `junit.xml`

Status: fixed

Found by a tester of bad input and large sizes.

## How it showed

Two runs shared a folder, and exited 0 and 100. Its reports were green.

## Cause

A command that found the folder in use only spared the other's artifacts.

## Fix

A command locks a file in the folder, and a second one exits 2. The folder's own lock could not tell seedbed from `flock`. A
script must now give each concurrent command its own folder.

## Test

`a_folder_that_another_command_is_using_is_refused`.
