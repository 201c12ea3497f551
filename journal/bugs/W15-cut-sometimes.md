# W15. Cutting a large verdict hid an unmet `sometimes`

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

A run with a known failure, 50,000 checks and an unmet `sometimes` left its sweep green.

## Cause

A verdict of over 1 MiB lost half its `sometimes` unless it was a pass, though a known failure can be green too.

## Fix

A failure loses its counts, checks and open windows first. If its `sometimes` alone are too many, an unmet one takes the place of
those that are cut, so the sweep is red. Refusing the verdict instead, as for a pass, would have cost the failure its artifact.

## Test

`a_failure_loses_its_sometimes_last_and_is_then_never_green`.
