# YD3. IPv6 multicast that would have reached nobody made a run inconclusive

Status: fixed

**Found by** sending to a group with `IPV6_MULTICAST_LOOP` off from a node that is alone on its link, and to an interface-local group. On Linux nobody receives either.

The world offered every such datagram to its sender and its link. The sender's kernel now says whether it has a receiver itself, and whether the group reaches beyond it. The interface that a sender chooses is not looked at, so a send by `lo` still counts as one by `eth0`.

**Test.** `examples/canaries/tests/scenarios/unheard.rs`.
