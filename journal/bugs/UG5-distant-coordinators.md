# UG5. Coordinators stop serving at a round trip of 2 s, or one that grows while a coordinator is down

Status: open

**Found by** a tester of the fleet, a model.

**How it showed.** With a round trip of 650 ms between coordinators, one was elected and never served. After the first fix that took 750 ms, or a round trip that grew to 600 ms.

**Cause.** A write needs a majority's answer to a message that is younger than openraft's lease, which is fixed when Raft starts. A new connection had 3 s for four round trips.

**Fix.** A coordinator times its peers before it starts Raft, and stretches its timeouts beyond 200 ms. It goes on timing them every 2 s, and rejoins if a majority has been too far
three times in a row. That costs three small calls a peer, and an election. A handshake goes on after its caller has given up, and a peer that was seen to need longer gets twice that.
A paused one still gets 3 s.

**What remains.** It rejoins only if every peer answers, since rejoining would wait for a dead one (K40). A call still has 2 s. Stretching that too has not been tried.

**Test.** `coordinators_that_are_further_apart_than_the_usual_election_timeout_serve`, and `coordinators_whose_round_trip_grows_beyond_their_lease_serve_again`. The second was written with the
fix, and seen to fail with that switched off. The expected failure `ledger/distant-coordinators.py` has 2.5 s. Its control, which grows to 1 s, failed before.
