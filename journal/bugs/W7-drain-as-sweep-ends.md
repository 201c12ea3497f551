# W7. The leader aborted when a worker drained as a sweep ended

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

With a lease, that worker's drain and the sweep's end in one batch of events, the leader panicked with `no entry found for key`.

## Cause

Releasing a job left its unsent lease among the orders. Closing the sweep withdrew only the leases that were still held.

## Fix

Every release withdraws an unsent lease. A late report or a discarded pass could reach the same panic, so the fix is not in the
drain alone. It costs nothing.

## Test

`a_lease_that_was_given_back_is_not_sent`.
