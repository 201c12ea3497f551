# K21. A run's memory grows with its length

Status: open

Found by a developer who reread what the project had admitted.

## How it showed

Ten reference nodes took 40 MiB for 10 virtual minutes, and 122 MiB for 60. At that rate a day is over the default limit.

## Cause

Not examined.

## Fix

None. Raise `--memory-limit` for a long run.

## Test

None.
