# DH4. A request from before a sleep was forgotten

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** The crate's old request timed out after a sleep, and took a lookup's with it. `lookup-finds-closest` failed in 16 of 16 seeds.

**Cause.** The kit aged what a tap had seen on the run's clock, while the node's timers stood still.

**Fix.** Openers, challenges, requests and ended lookups age on a clock that stops during a sleep. Failed sends and a crowded cache do not settle during one either.

**Test.** `what_a_tap_has_seen_does_not_age_during_a_sleep`, `failed_sends_do_not_settle_during_a_sleep` and `a_request_from_before_a_sleep_may_fail_a_lookups` fail without the fix.
