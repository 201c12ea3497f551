# AG5. A key with large runs lost most of its share when another key had nine sweeps

Status: fixed

Found by the tester who checked clients' records.

## How it showed

It had 6 verdicts against 246, and beside one sweep half of the workers.

## Cause

Reserving workers, making way and copying stragglers each divided the fleet by the number of sweeps.

## Fix

All three divide it among keys, and then among a key's sweeps. That alone gave half of the share, since each of the nine
still chose a worker first. So a key's sweeps together choose no more workers than its share. That did not help by
itself, since the reservations then moved from tick to tick, so a sweep now keeps the workers that it has reserved. It costs nothing.

## Test

`large_runs_keep_their_keys_share_however_another_key_splits_its_work`.
