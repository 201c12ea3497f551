# XE2: A burst of small sweeps stops a large fleet, whose status calls it busy

Status: fixed

**Found by** a measurement of the fleet's limits.

**How it showed.** Twenty sweeps of 500 runs arrived during a night on 32,000 slots. None ended, every slot went idle for good, and
`cluster status` said that all were busy.

**Cause.** To place a straggler's copy, the leader looked at every running lease of the fleet. That made it late, and a late leader takes every
run for a straggler. Ticks were queued every 100 ms whether or not the last had been handled, so reports waited behind ever more of them. The
status counted leases whose reports had not been read.

**Fix.** See [dispatching at scale](../dispatching-at-scale.md). The status also gives `seconds_behind`, the time since no report was held back,
and claims no busy slots in words unless that is 0. Timing one wait for memory was tried first. Each session waits with only one message, so that would miss
the rest, which wait in their connections.

**Test.** `sweeps_that_arrive_together_each_go_to_few_workers_and_get_no_copies` and `the_load_says_for_how_long_reports_have_not_been_read`.
The leader's speed is measured by `benches/crowd`.
