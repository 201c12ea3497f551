# C9. The specification's own lookup failed `lookup-sound`

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A lookup that asks a peer for one distance and then for a neighbouring one failed on the first seed.

**Cause.** The check demanded the target's distance in every request, counted answers where it meant nodes, and allowed two answers from a
peer whatever was asked.

**Fix.** Only the first request to a peer needs the target's distance, and only that one can be a request too many. Closer nodes count once
each. An answer counts as a repeat only if it was asked for no new distance, so `d`, `d+1` and `d-1` in three requests pass. Through a tap,
a request near the distance of a lookup that the peer has answered may be that lookup's, so it is no longer given to another.

**Test.** `a_lookup_may_ask_one_peer_for_each_neighbouring_distance_in_turn`. The tester's case fails on 4d099a0; this test was not run
against that code.
