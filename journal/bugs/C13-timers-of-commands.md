# C13. The timers of commanded requests counted against `settles/timers`

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** Ten requests a second to a node that had left failed 12 of 200 runs.

**Cause.** Only datagrams raised the allowance, and a request that waits behind an opener sends none.

**Fix.** `Costs::timers_per_request` is allowed for each commanded request, and `lookup_size` times for each commanded lookup.

**Test.** `a_commanded_request_may_have_timers_though_it_sends_nothing` and `requests_to_a_peer_that_has_left_may_be_frequent`. The tester's
case fails on 4d099a0; this test was not run against that code.
