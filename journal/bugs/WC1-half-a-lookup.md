# WC1. One lost query left a lookup with one family

Status: fixed

**Found by** dropping the same queries under glibc. With its A query lost, `getaddrinfo` succeeded with IPv6 alone, so a node that picks the IPv4 address failed. glibc asks twice more, and never makes do with the second answer alone. Ours now does the same.

**Test.** `examples/canaries/tests/scenarios/names.rs`.
