# F3. After a build got slower, a small sweep waited behind 512 runs for each slot

Status: fixed

Found by the tester who checked clients' records.

## How it showed

A sweep of one run took over a minute beside a night whose runs had been a hundred times quicker the day before.

## Cause

Queues were filled on the old estimate, and never taken back.

## Fix

When the estimate of a queue's next run has more than doubled, the queue is weighed again and cut back to 2 s of work.

## Test

`a_small_sweep_does_not_wait_behind_a_build_that_has_become_slower`.
