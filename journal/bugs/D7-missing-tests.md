# D7. Tests that were never seen to fail

Status: fixed

Found by a developer who read the closing notes of earlier work.

## How it showed

The comparison of searches with plain enumeration was never made to fail on purpose. The rule for bursts in `purge_log` has no test of its own.
Reviewers called the tests `weigh` and `addresses` weaker than before.

## Cause

They were never written.

## Fix

| Test | Now |
| --- | --- |
| The comparison of generated searches | It was run with a reduction that takes observed turns for independent, and failed on three of about the first 200 scenarios, though on none of the 20 that CI runs. Each time the samples caught it, which are compared first. `plain_enumeration_shows_up_a_reduction_that_is_wrong` now plants that mistake in the attempts' paths, with no samples, and demands that enumeration finds more outcomes in two of them |
| The rule for bursts | It has two tests, beside `Backlog` |
| `addresses` | It had lost a log field that allocates. The field is back, and the test passes |
| `weigh` | Its one change was from `len` to `chars().count()`, which reads the text as well. That is not weaker |
| `stale.rs` and `out.rs` | A developer who had not written their last changes before 0.2.0 read them. The case of `stale.rs` that became a failure is still demanded to be stale once its bug is fixed. `out.rs` compares exact lists of files where it had counted them. Neither is weaker |

## Test

Those of the table.
