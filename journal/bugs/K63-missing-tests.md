# K63. Tests that are missing

Status: open

Found by a developer who reread what the project had admitted.

## How it showed

An audit or repeat of a search that passed covers only its first attempt. The model of scenarios has no files, kills, faults of a disk, exits, swaps
or impairments. CI runs none of the official wire vectors.

## Cause

They were never written.

## Fix

None. Only the two generated searches that became complete unexplained have been examined: see [the deadlines of a
search](../deadlines-in-a-search.md).

## Test

None.
