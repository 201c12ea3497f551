# KL8. The tap does not see a reply that arrives inside a handshake

Status: fixed

**Found by** a developer, following a lead of a tester of the connectors.

**How it showed.** By reading, and then in a unit test. A peer whose reply is challenged may send it again inside its handshake. The sender's tap reported `Answered`, and the receiver's reported nothing, so a request that the node made by itself counted as having no reply. Neither the `discv5` crate nor the reference node was seen to do this, so no run has shown a false alarm.

**Cause.** The tap took only the keys from a handshake that it received.

**Fix.** It reads the message too, once, and only from an address at which the node has asked that peer. Decrypting the packet a second time was rejected: that would count its request as having come twice, and hide that the node accepted the handshake.

**Test.** `a_reply_inside_a_handshake_arrives_once_and_only_from_where_the_node_asked`, which fails without the fix.
