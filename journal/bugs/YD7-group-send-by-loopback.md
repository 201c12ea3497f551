# YD7. An IPv6 multicast that is sent by `lo` makes a run inconclusive

Status: open

It is what [YD3](YD3-ipv6-multicast-for-nobody.md)'s fix left. The interface that the sender chose is not looked at, so the datagram counts as missed by a neighbour
that has joined on `eth0`. On Linux it reaches no other machine. Carrying IPv6 multicast will replace this code, so no fix was tried.

**Test.** Expected to fail: the scenario `greets_by_loopback` in `tests/open-bugs/hosting`.
