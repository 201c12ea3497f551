# YD6. A complete search missed orders at a home's NAT

Status: fixed

**Found by** racing a datagram for the NAT with the send by which the home's second member makes its mapping. Five searches of eight were complete after one attempt, and passed. With the first member, all eight found the failure.

Sends through the NAT, arrivals at it and the ends of its mappings counted as touching one node. In a home with several members they are now ordered with every other event.

**Test.** `crates/seedbed/tests/exhaustive/homes.rs`.
