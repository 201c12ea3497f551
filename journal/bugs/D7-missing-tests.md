# D7. Tests that were never seen to fail

Status: open

Found by a developer who read the closing notes of earlier work.

## How it showed

The comparison of searches with plain enumeration was never made to fail on purpose. The rule for bursts in `purge_log` has no test of its own.
Reviewers called the tests `weigh` and `addresses` weaker than before.

## Cause

They were never written.

## Fix

| Test | Now |
| --- | --- |
| The comparison of generated searches | It was run with a reduction that takes observed turns for independent, and failed on three of about the first 200 scenarios, though on none of the 20 that CI runs. Each time the samples caught it, which are compared first. So the comparison with plain enumeration has still not been seen to fail by itself |
| The rule for bursts | It has two tests, beside `Backlog` |
| `addresses` | It had lost a log field that allocates. The field is back, and the test passes |
| `weigh` | Its one change was from `len` to `chars().count()`, which reads the text as well. That is not weaker |

## Test

Those of the table.
