# BY7. A request that was refused at once was taken for an early timeout, if a timer had just fired

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** `lighthouse` was red at seed 69 of 200, under `9696f73ef3`. A node of IPv6 was told to ping a record of IPv4, and ended the request with nothing sent.

**Cause.** The families were not at fault. `delivery-handled/timeout` put a request's end down to any timer of that node at that instant, even one that had fired before the request began. Strategies aim their prompts at timers.

**Fix.** The timer must come after the request's start. That covers any reason for a refusal. A timer of zero length still fails, but an end in the turn that began the request does not, which is [EB6](EB6-request-given-up-in-its-own-turn.md).

**Test.** `a_request_that_is_refused_at_once_was_not_ended_by_a_timer_that_came_before_it` failed without the fix. [BU5](BU5-lists-of-five-forms.md) has changed what the tester's seed gives,
so its shrunk schedule was adapted instead. That fails without the fix, and not with it.
