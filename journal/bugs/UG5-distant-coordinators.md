# UG5. Coordinators stop serving at a round trip of 2 s, or one that grows while a coordinator is down

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** With a round trip of 650 ms between coordinators, one was elected and never served. After the first fix that took 750 ms, or a round trip that grew to 600 ms.

**Cause.** A write needs a majority's answer to a message that is younger than openraft's lease, which is fixed when Raft starts. A new connection had 3 s for four round trips.

**Fix.** A coordinator times its peers before it starts Raft, and stretches its timeouts beyond 200 ms. It goes on timing them every 2 s, and starts Raft again with others if they have not suited three times in a row.
That costs three small calls a peer, and an election. It first rejoined for that, which needed every peer ([BR1](BR1-spell-of-delay-takes-every-vote.md)).

A handshake goes on after its caller has given up. A peer that was seen to need longer gets twice that to connect, and two thirds of it for a call. A paused one still gets 3 s and 2 s. A handshake has 10 s,
so the round trip may be 3 s, as the manual says.

**Test.** `coordinators_that_are_further_apart_than_the_usual_election_timeout_serve`, `coordinators_whose_round_trip_grows_beyond_their_lease_serve_again`,
`a_peer_is_heard_although_its_round_trip_is_longer_than_a_call_usually_has` and the test of BR1. The last three were written with their fixes, and seen to fail with those switched off. The case, with 2.5 s, is right now.

That case is now `coordinators_serve_with_a_round_trip_of_two_and_a_half_seconds`. It passed 7 runs of 7, in 69 to 77 s, so it runs only with `--ignored`.
