# TS7. A tapped node was said to refuse a handshake whose keys it never used

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** In 5 of 285 runs of the `discv5` crate under `preempt`, with "nothing else between the two nodes". In one kind of run the
node answered the handshake's request under older keys. In the other, a thread was stalled, and a known defect dropped the session before
the answer left.

**Cause.** The tap saw acceptance only when the node encrypted with the new keys.

**Fix.** An answer to a request that only the handshake carried shows it too. If any other packet carried that request, the answer shows
nothing, or a refusal would be hidden and `sessions-sound/stale` could fail a correct node. For the second kind the wire cannot tell, so a
tapped node that challenges the peer after a stall is not judged on that handshake. A stall alone, or a challenge alone, is still no excuse.

**Test.** `an_answer_under_older_keys_accepts_the_handshake_that_alone_carried_its_request` and
`a_tapped_node_may_have_dropped_the_session_during_a_stall`. The first fails without the rule about answers, or either of its two conditions, and the second without the excuse or its stall. No test
fails if the excuse is given to nodes without a tap too. The tester's script was wrong before and is right now.
