# ZJ1: A large fleet queues millions of short runs, and the leader stands still

Status: fixed

**Found by** filling a ledger to time its restart.

**How it showed.** With 12,800 slots and ten million runs of about a millisecond, the leader saved almost nothing for 20 s, and grew to 2.6 GB.

**Cause.** Each slot could queue 2 s of work, up to 512 leases, whatever the fleet's size. That allows 6.5 million leases here. After a failover the new leader would have had to take them all in again.

**Fix.** A fleet queues about 100,000 leases at most, divided evenly among its slots. That is 2 s of the most that a leader can save.
With 32,000 slots and 1.2 million runs, the leader then saved from the start, and peaked at 672 MiB.

**Test.** `a_large_fleet_does_not_queue_a_whole_sweep_of_short_runs`.
