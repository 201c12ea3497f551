# KL6. A tapped node was blamed for doubting a peer that had just moved

Status: fixed

**Found by** the renewal of the `discv5` crate's known list.

**How it showed.** "A peer was evicted too soon, which had failed 0 requests". The node had sent an opener to the peer's old address, learnt the
new one 70 ms later, and got a pong there. The first request can only have timed out after that pong.

**Cause.** A tap does not see a request that fails without a session, and a datagram to an address that nobody has disturbs no pair. The same
node would have been excused if it reported its requests.

**Fix.** For a tapped node, a pong is proof of life only if its ping began a `request_deadline` after the stored address last changed.
`docs/findings.md` already describes what the crate does here, under "Proof of life". The specification allows it.

**Test.** `a_request_to_a_peers_old_address_may_fail_unseen_by_a_tap_after_its_pong`, which was not run against the old code.
