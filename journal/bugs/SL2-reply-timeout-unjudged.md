# SL2. A promise of `reply_timeout` could go unjudged in silence

Status: fixed

**Found by** a developer, by reading.

**How it showed.** Only by reading. A node that reports none of its lookups' requests, and has no tap, is not held to `delivery-handled/timeout`. Its profile could promise any timeout, and the
stock scenario was green without saying so.

**Cause.** C8's fix lists the promises that make a rule stricter, and left this one out.

**Fix.** A `reply_timeout` above the default is such a promise, as a `lookup_recall` above the default is. It is unmet unless the node's events can show it.

**Test.** `a_promise_that_tightens_a_rule_needs_its_events_too` in `discovery/rules.rs`. Its new line was not seen to fail without the fix.
