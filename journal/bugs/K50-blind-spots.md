# K50. The stock checks have further blind spots

Status: open

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading, apart from the dead peers: the tapped reference node with `dead-peers-handed-on` passes 8 of 8 runs.

**Cause.** The kit reads no packets, trusts a node's events, and limits its faults.

**Fix.** One is narrowed. A request that ends with a reply now fails if no datagram has come from its peer, whatever the nodes report. These
are open, and no fix was tried:

- A tapped node may give out dead peers for ever, since the wire does not show every failed request.
- A stray reply that equals the true one is not seen.
- Memory that grows in one jump is free.
- The kit splits backlogs and its faults last at most 2 s, so it finds no bug that needs a batch or a long outage.
- An ignored request is not seen if its retry is answered within `command_deadline`. A node that was deaf to one datagram every 2 s, for 12 s, passed 5 of 16 runs.

**Test.** `a_reply_that_is_only_claimed_fails_even_if_no_answer_is_reported`, which was not run against the old code.
