# EB6. `delivery-handled/timeout` misses a timer that sends a request and gives it up in the same turn

Status: fixed

**Found by** a tester of the latest fixes, a model. Class: small. The fix of [BY7](BY7-refusal-beside-a-timer.md) caused it.

**How it showed.** A copy of the reference node ends one liveness ping in eight just after sending it. With `checks=delivery-handled` it passes. With every check, `undisturbed-request-succeeds` still fails it.

**Cause.** That fix passes over each request that began after the timer, and not only one that was never sent.

**Fix.** Only a request that has not left is passed over. With a tap that is this very request, and without one, any datagram to its peer that can carry a request.

**Test.** `a_request_that_has_left_may_not_be_given_up_in_the_turn_that_began_it` fails without the fix.
