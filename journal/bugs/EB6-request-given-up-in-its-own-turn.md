# EB6. `delivery-handled/timeout` misses a timer that sends a request and gives it up in the same turn

Status: open

**Found by** a tester of the latest fixes, a model. Class: small. The fix of [BY7](BY7-refusal-beside-a-timer.md) caused it.

**How it showed.** A copy of the reference node ends one liveness ping in eight just after sending it. With `checks=delivery-handled` it passes. With every check, `undisturbed-request-succeeds` still fails it.

**Cause.** That fix passes over each request that began after the timer, and not only one that was never sent.

**Fix.** None was built, for lack of time. Judging such a request if it has left should do. BY7's fix stays, since that bug turned a correct node red in a shipped scenario.

**Test.** Expected to fail: `tests/open-bugs/EB6/run`.
