# OB2. The tap lost a working session of go-ethereum's

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** After a spoofed challenge, all that the node sent in that session was labelled `Opener`, and `delivery-handled` failed.

**Cause.** go-ethereum matches a challenge by its nonce. The tap filed one from a known address only under the peers that were asked there.

**Fix.** Every challenge is also kept among those from any address.

**Test.** `a_handshake_is_read_although_its_challenge_came_from_another_peers_address` fails without the fix. The tester's script with go-ethereum was not run again.
