# D10. A socket for IPv6 only could send to a mapped address

Status: fixed

**Found by** the developers.

**How it showed.** The datagram arrived. Linux gives `ENETUNREACH`.

**Cause.** A mapped address also stands for a node's IPv6 address, since nodes have no other.

**Fix.** It does so only for a socket that is bound to such an address, or in a node whose own address is mapped. Neither is possible on
Linux, so any program that can run there gets Linux's answer. A test that used `[::]` with `IPV6_V6ONLY` must bind the node's mapped
address.

**Test.** `on_linux::`, which also runs on the real kernel, has `only-ipv6`.
