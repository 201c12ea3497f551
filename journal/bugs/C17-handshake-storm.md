# C17. The reference node fell into a storm of handshakes

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** With 54 requests open to one peer, two nodes exchanged 6,000 challenges and handshakes in 0.4 s, and failed `no-runaway`.

**Cause.** Each new handshake resent every other request, and each packet under replaced keys could bring about another handshake.

**Fix.** New keys no longer resend a request that has been sent eight times, so the traffic is linear in the requests. The tester had tried
a gap between repeats of a challenge, which changed ordinary handshakes and broke a test of groups.

**Test.** `many_open_requests_cause_no_storm_of_handshakes`. The tester's case fails on 4d099a0; this test was not run against that code.
