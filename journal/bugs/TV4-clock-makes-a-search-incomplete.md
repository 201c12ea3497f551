# TV4. A search is `inconclusive` if a correct node works out a timer from the clock

Status: open

It is fixed where the times that showed a new order also allow the orders after it. It is left where a timer's length is worked out from the clock, or where those orders need other times.

**Found by** a tester of [other times](../other-times.md), with which it was new.

**How it showed.** A responder ignored a request within 40 ms of the last, or a node set one more timer after a slow round trip. 6 of 16 such searches had been complete, and now could not bring about some orders.

**Cause.** An attempt at other times showed a new order, and the search went on from there at the earliest times, where that order does not happen.

**Fix.** The attempts that go on from there keep the times of the attempt that showed it, as far as their order allows. Of 36 variants of the tester's node, four are still complete only without other times. In each the search has
seen a timer whose orders it cannot all try or rule out. Passing them would be the false green of K2 again, so they stay `inconclusive`, and the manual says what to do.

**Test.** `other_times::an_order_that_only_other_times_show_is_searched_on_from_at_those_times` in `crates/seedbed/tests/exhaustive`. It failed with a first form of the fix, which left out the time of the new event itself; the 36 variants were counted with that form. Expected to fail: `tests/open-bugs/searches/computed-timer.sh`.

**Left.** There was no time for a further attempt. The search gives no answer there, and never a wrong one.
