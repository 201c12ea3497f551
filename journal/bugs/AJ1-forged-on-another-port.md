# AJ1. Forged copies always use port 9000

Status: fixed

**Found by** a tester of the simulated network.

**How it showed.** Nodes on port 30303 that believe any datagram passed 100 of 100 runs with `spoof`, and with `misdeliver`.

**Cause.** A forgery replaced the port along with the IP address, and always gave the third node's private address.

**Fix.** `Routes::same_service` keeps the port, unless it is the original node's own, for which the third node's own stands. The name server's port is kept too. A node behind
a NAT is named by the address from which that port was last seen. If it has never sent from there, it has no public address, and its NAT stops the copy.

**Test.** `a_forged_copy_is_for_the_same_service_as_its_original` and `a_forgery_names_a_node_behind_a_nat_by_its_public_address`. Both failed without the fix.
