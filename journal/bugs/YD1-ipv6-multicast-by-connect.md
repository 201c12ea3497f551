# YD1. A run passed although a connected socket's IPv6 multicast would have reached a node

Status: fixed

**Found by** connecting a UDP socket to a group that a neighbour had joined. Linux delivers that; the run passed and counted nothing.

`connect` failed with `ENETUNREACH`, so no send followed that could be reported. A `connect` to a group now counts as a send. One to any other address does not, since programs probe for routes so.

**Test.** `examples/canaries/tests/scenarios/unheard.rs`.
