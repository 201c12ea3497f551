# D8. The record of processors told a withheld guard by a warning's words

Status: fixed

Found by the developers.

## How it showed

It was only read: with other words, the tool would have reported every guard as active.

## Cause

No JSON had the guards.

## Fix

`list --json` has `withheld`, and the tool fails if that field is missing.

## Test

`scenarios_are_listed_with_their_defaults` checks the field, and `tools/processors/check` runs the tool.
