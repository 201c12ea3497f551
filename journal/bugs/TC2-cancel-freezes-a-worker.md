# TC2. Cancelling a sweep of short runs froze a large worker

Status: fixed

Found by a tester of the fleet.

## How it showed

After a cancellation, a worker with 128 slots computed for about a minute under its lock, and started nothing.

## Cause

It passed over its whole queue for each of 65,536 cancelled jobs.

## Fix

It passes over the queue once for each message.

## Test

`the_queue_of_a_large_worker_is_cancelled_at_once`.
