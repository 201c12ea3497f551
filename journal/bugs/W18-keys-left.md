# W18. A sweep that was killed at its start left its keys

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

After `kill -9` in a local sweep's first 0.4 s, six files with private keys stayed in the temporary directory.

## Cause

Nothing removed that directory later.

## Fix

The directory has a known prefix and is locked while it is in use. The next `run`, `sweep` or `wait` removes any that is not, as
it does a killed cluster's data. Until then the keys are there, private to their owner, and their cluster is gone.

## Test

`the_keys_of_a_sweep_that_was_killed_at_its_start_are_removed_by_the_next_command`.
