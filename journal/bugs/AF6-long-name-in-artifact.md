# AF6. Long names were not cut in an artifact's events

Status: fixed

Found by a tester of bad input and large sizes.

## How it showed

A check with a name of 52 MB made a sweep's failure `inconclusive`, since its file was too large.

## Cause

Stored events had their values cut, but not their names.

## Fix

Each name and line of output in a key event or a divergence is cut at 8 KiB, as a failure's own check is. No log changes.

## Test

`long_names_of_checks_do_not_make_an_artifact_large`.
