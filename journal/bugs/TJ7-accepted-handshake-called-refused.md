# TJ7. After a swap of addresses, a tapped node that accepted a handshake was said to have refused it

Status: fixed

**Found by** a tester of hosted nodes and the discovery kit.

**How it showed.** 2 of 949 runs of the tapped reference node with `swap_addresses` failed `valid-handshake-accepted`, and named a peer that had
sent no handshake.

**Cause.** A late datagram drew a challenge, which went to the address's new owner and was filed under that node. The node that it was meant
for got a repeat and answered, and its acceptance did not match the debt.

**Fix.** A challenge is filed under the node whose datagram provoked it, and only that node's answer is owed acceptance. Taking the peer from
the handshake would have mended the case. But a copy of that handshake would still have been owed, and so would an answer from the new owner.

**Test.** `a_challenge_is_for_the_node_that_provoked_it_whoever_has_its_address`, which failed without the fix.
