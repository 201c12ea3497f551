# D7. Tests that were never seen to fail

Status: open

Found by a developer who read the closing notes of earlier work.

## How it showed

The comparison of searches with plain enumeration was never made to fail on purpose. The rule for bursts in `purge_log` has no test of its own.
Reviewers called the tests `weigh` and `addresses` weaker than before.

## Cause

They were never written.

## Fix

None. The newer comparison of generated scripts with sampled runs has been seen to fail.

## Test

None.
