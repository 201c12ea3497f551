# U13. A restart with a wipe had two stars

Status: fixed

Found by a tester.

## How it showed

`--without` counts decisions by the stars of the story, so every later number was off by one.

## Cause

The crash and the loss of the disk are both logged as decided.

## Fix

The story gives the wipe no star. `seedbed log` still marks both.

## Test

It has no test in the repository.
