# TM11. Through a tap, the correct node failed `answer-true` after a partial reply

Status: fixed

**Found by** a tester of the fixes, and at the same time by C4's case and by 3 of 288 tapped runs with hazards. K50's fix caused it.

**How it showed.** "An answer holds a peer that is known to be dead", in about one tapped run of 200.

**Cause.** The kit cleared a peer's failures when a part of its reply arrived. The node clears them when that request ends as partial, which
a tap does not show, and other requests can fail in between. So the count was no lower bound. The six seeds in CI did not meet that.

**Fix.** For a tapped node, no failure counts until a `request_deadline` of unpaused time after a sign of life, or after the peer was stored.
A peer that is dead gives no sign, so it is only found that much later.

C4's 400 seeds then showed one more of the kind, "a dead peer was not evicted". A node need not evict from a small table, and the table's size
was taken at the inferred end, which comes after the true one. Such an end now demands an eviction only if the table has not changed since the request began.

**Test.** `a_tapped_node_owes_an_eviction_only_if_it_could_spare_the_entry_throughout`, and `a_partial_reply_may_clear_a_tapped_nodes_count_only_when_its_request_ends`, which were not run against the old code. The tester's two
seeds and those three pass. `a_tap_shows_enough_failures_for_a_dead_peer_to_be_withheld` now waits that long before its pings.
