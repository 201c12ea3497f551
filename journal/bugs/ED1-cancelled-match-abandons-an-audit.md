# ED1. An audit was abandoned while another machine was executing it

Status: fixed

Found by the seeded histories (seed 1829), once another fix had moved their schedules.

## How it showed

Two copies of an audit ran on its run's own machine while the other kept losing its connection. Both matched, and the audit was
abandoned, so correct code exited 106.

## Cause

The first match on the run's own machine queues the audit again, and the second gives up. The second copy had been cancelled by
the first, but its result still came, and passed for the repeat's.

## Fix

A match from a worker that has no lease on the audit counts like one that is resent. It costs nothing.

## Test

`a_match_that_beat_its_cancellation_does_not_use_up_the_wait_for_another_machine`.
