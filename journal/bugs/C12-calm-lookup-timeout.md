# C12. A lookup that stopped in time for its deadline was not excused

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** With a deadline of 6 s, the correct node failed `lookup-finds-closest` on the first seed.

**Cause.** The excuse began at the deadline itself, and a later end fails another check.

**Fix.** It begins one `request_deadline` earlier, and still needs a request that went unanswered.

**Test.** `a_lookup_that_waited_on_dead_nodes_may_stop_one_request_before_its_deadline`. The tester's case fails on 4d099a0; this test was
not run against that code.
