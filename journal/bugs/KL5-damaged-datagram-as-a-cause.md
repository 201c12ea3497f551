# KL5. What a damaged datagram caused was put down to a timer, or to nothing

Status: fixed

**Found by** the renewal of the `discv5` crate's known list.

**How it showed.** A resumed node handled a timer and then a damaged pong, for which the crate failed a request. That was reported as "a request
timed out too soon". And `old_record_overwrites_new` upon a damaged challenge got a group of its own, as C18 had noticed.

**Cause.** No check sees a forged datagram, so the node seemed to be handling none.

**Fix.** The history remembers the forgery that a node is handling. The rule on timeouts and the phrase for a stored record ask for it.

**Test.** `a_damaged_datagram_may_end_a_request_at_the_instant_of_a_timer` and `a_damaged_challenge_counts_as_arriving_from_its_sender`. They
need the new call, and were not run against the old checks.
