# C6. A lookup could stall, except at its end

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** Lookups that slept for 8 s before their first request passed.

**Cause.** Only the last gap was measured, and any pause excused it.

**Fix.** Each request of a lookup judges the gap before it, and so does each opener or request that a tap sees. The gap is measured in
unpaused time, so a pause excuses only its own length.

**Test.** `a_lookup_may_not_idle_before_a_request_either`. The tester's case fails on 4d099a0; this test was not run against that code.
