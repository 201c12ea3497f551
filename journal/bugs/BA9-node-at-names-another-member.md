# BA9. `view().node_at` names the wrong member of a home for a TCP peer

Status: fixed

**Found by** a tester of the simulator's core, a model, from an earlier tester's lead.

**Promise.** `View::node_at` gives "The node that has or had this address". network.md: at a NAT, "UDP and TCP have separate ports".

**How it showed.** `node-at-names-another-member.sh`. Bob and Cy share a home, and both use port 9000. Cy sends a datagram, and Bob dials Ada from that port, as libp2p does.
`node_at` of the address that Ada accepted gives Cy, so the scenario's check fails.

**Control.** If Cy sends nothing, it gives Bob in 10 of 10.

**Cause.** `node_at` in `seedbed-sim/src/view.rs` calls `Routes::owner`, which always asks for the port of UDP. A scenario has no way to ask for that of TCP.

Class: wrong failure, or wrong pass. Trigger: a check looks up a TCP peer behind a home's NAT, whose port number another member uses for UDP.

**Fix.** `node_at_udp` and `node_at_tcp` each answer for one protocol, and `node_at` panics, naming those, if the two differ. An address does not say which is meant, so any single answer would be a guess.
The tester's case expected one from `node_at`, and passes with `node_at_tcp`.

**Test.** `a_nat_has_separate_ports_for_tcp_and_udp`.
