# YD7. An IPv6 multicast that is sent by `lo` makes a run inconclusive

Status: fixed

It is what [YD3](YD3-ipv6-multicast-for-nobody.md)'s fix left. The interface that the sender chose was not looked at, so the datagram counted as missed by a neighbour
that has joined on `eth0`. On Linux it reaches no other machine.

**Fix.** The scope of the name and `IPV6_MULTICAST_IF` choose the interface, and IPv6 is [carried](../ipv6-and-groups.md).

**Test.** The word `multicast-v6-by-lo` in `examples/canaries/tests/scenarios/unheard.rs`.
