# QG6. libp2p's AutoNAT over QUIC failed 2 of 12 seeds with 50 nodes

Status: not a bug

The scenario expected something that libp2p does not do. The nodes' own logs show two steps.

1. Faults hold a dial-back's handshake for over 5 s, so a public node is rightly told that it is private.
2. Its later probes never leave it. Nodes listened on 0.0.0.0:9000, so identify had told it that its server is at 127.0.0.1:9000 too. libp2p dials all addresses at once and keeps the first connection, which is with itself. It then gives up with `WrongPeerId`.

The second needs no fault, and happened to the other nodes too, which had the right answer already. On Linux, between two namespaces, the second probe ends in the same way.

The scenario's nodes now listen on their own address, with the same faults and checks. `a_second_probe_fails_if_the_server_has_the_same_port_on_loopback` keeps the behaviour.
