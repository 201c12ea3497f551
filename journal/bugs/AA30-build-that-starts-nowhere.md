# AA30. After an election or a lost worker, a sweep whose build starts nowhere never ended

Status: fixed

Found by a reader of the journal.

## How it showed

A build needed a library that no worker could read. The coordinator restarted, and `wait` had not ended after 150 s.

## Cause

A build that may have started on a worker that has gone was never blamed (TE2).

## Fix

That worker now has a minute to come back. If the build then still has no result, and fails on every worker that may take it, its
runs end as `inconclusive` with the reason. That is what they would get had the sweep been submitted then. Storing each start
would still wait for ever once its only sound worker had left. The cost is that a sweep with no verdict yet can end so while its
only sound worker is away for over a minute.

## Test

`a_build_that_starts_nowhere_is_blamed_once_no_worker_is_expected_back`.
