# XF1. A run passed although its nodes' TCP, multicast, broadcast or IPv6 traffic reached nobody

Status: fixed

**Found by** giving two nodes a second way to meet, which panics on first use. With each of the four it passed 20 seeds of 20, and nothing showed the attempt.

The kernel refused or swallowed such traffic, and told nobody. It now reports each attempt, and the world asks the kernels that it would have reached whether a socket would
take it. If one would, the run is inconclusive. All of it is counted. See [the design](../places.md#traffic-that-goes-nowhere).

**Test.** `examples/canaries/tests/scenarios/unheard.rs`.
