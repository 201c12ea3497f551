# JB2. A NAT has one space of ports for UDP and TCP

Status: fixed

**Found by** reading. If one member of a home has sent a datagram from a port, another that dials from the same port does not keep it, so crossed dials fail.

**Cause.** Mappings, and the last user of each port, were kept by the port's number alone.

**Fix.** Each protocol has its own.

**Test.** `tcp::scripts::a_nat_has_separate_ports_for_tcp_and_udp` in the canaries.
