# BI10. `send_to("name:port")` from an IPv4 socket passes, and always fails on a Linux host with both families

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong pass.

**Promise.** linux.md: "A call is answered as Linux would answer it, or is refused by name" (P80). internals/network.md does say that IPv4 comes first, but neither limits.md nor the known issues list this wrong pass. It was a lead of the testers of 0.4.0.

**How it showed.** Two nodes on the `Internet` have global addresses of both families. Ada binds `0.0.0.0:0` and calls `send_to(…, "boot.example:9000")`. Every seed passes.
On Linux, in a network namespace with 198.51.100.1 and 2001:db8::1 and both in `/etc/hosts`, glibc lists the IPv6 address first, and the call gives `EAFNOSUPPORT`. `localhost` does the same there, and also works here.

**Control.** With the IPv6 address written out, the run fails here too.

**Cause.** The simulated `getaddrinfo` lists IPv4 first, where glibc sorts by RFC 3484.

**Fix.** Addresses are sorted by route, by kind and by family, as glibc does by default. A node that takes the first for a socket of IPv4 now fails unless it has only that family.

**Test.** The tests of `names.rs` and `each_node_has_a_machine_of_its_own` in the canaries expect the new order, and failed before the fix. The tester's case is right now.
