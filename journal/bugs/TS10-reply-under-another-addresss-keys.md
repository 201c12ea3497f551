# TS10. The tap counted a reply that its node could not read

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** In about 1 of 1,000 tapped runs with `nat,drop`, the correct node failed with "an answer leaves out a live peer". The
peer had answered a ping from its own address, with keys that the node held only for the address of its NAT. The node challenged that pong,
and the kit took it for proof of life.

**Cause.** The tap tried every session of a peer, whatever address it was made at.

**Fix.** A session reads only what comes from where its handshake came from, or from where the node has sent with it. So a node that does
not bind sessions to addresses is still followed. Excusing any reply that the node challenges was the other way, and would have hidden a
node that loses its keys.

**Test.** `a_session_is_read_only_from_the_addresses_at_which_the_node_has_it`. It fails without the rule, or without the addresses that the node has sent to. It still passed if the tap withheld a datagram's
source, or ignored a handshake's copy from another address, so `a_reply_counts_only_from_where_its_handshake_has_come` was added, which fails in both. The tester's script was wrong before and is right now.
