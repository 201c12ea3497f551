# UG5. Coordinators stop serving at a round trip of 750 ms, or one that grows to 600 ms

Status: open

**Found by** a tester of the fleet.

**How it showed.** With a round trip of 650 ms between coordinators, one was elected and never served. At 500 ms a sweep passed.

**Cause.** By reading, a read waits 600 ms for a majority. A write needs a majority's answer to a message that was sent in the last 600 ms, which is openraft's lease and its longest election timeout.

**Fix.** Before it starts Raft, a coordinator times the round trip to each peer. Beyond 200 ms it stretches its election timeouts in proportion, so a near cluster fails over as quickly as before.
A new connection and its first call take four round trips, and get 3 s where they had 2. Coordinators that are 650 ms apart now serve, which is more than a geostationary link takes.

**What remains.** openraft fixes its lease when it starts, so a network that becomes that slow later needs a restart. Restarting Raft unasked would mean rejoining, and a majority that rejoins while a peer is
dead waits for it (K40), so passing congestion could stop a cluster for good. And some limit on a connection there must be, since rejoining waits that long for a paused peer.

**Test.** `coordinators_that_are_further_apart_than_the_usual_election_timeout_serve`. Its relay also delays each new connection as TCP's handshake would, which the earlier case did not.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

- **Class:** Hang
- **Trigger:** Rare
- **Fix tried, or shown impossible:** Partly
- **Left to try:** A setting for the timeouts
- **Evidence:** Read
