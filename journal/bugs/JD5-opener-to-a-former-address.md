# JD5. An eviction was blamed although an opener to the peer's former address had failed

Status: fixed

**How it showed.** One run with reth's settings, at seed 82001770, failed `table-kept`: "a peer was evicted too soon".

**Cause.** A lookup called the peer's former address. Before that timed out, a session at the new address stored the peer, and the timeout then marked it as disconnected.
The kit allowed for this only if the table had held the former address.

**Fix.** It also allows for it when the peer has moved, and a tap has lately seen more than one opener to it.

**Test.** `an_opener_to_a_former_address_may_fail_after_the_peer_is_first_stored`.
