# BP12. A datagram can be overtaken with no `reorder` at a NAT's handover, and the 250th move changes a node's port

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: small.

**Promise.** order.md: a link keeps its order unless `reorder` is allowed.

**Fixed.** A datagram that was handed over at a NAT was overtaken by a later one that was already on the new link. `line_up` now puts the two links' datagrams in the order of their sending.
The test is `a_link_keeps_its_order_when_some_of_its_datagrams_are_handed_over`. It failed without the fix, and that half of the first case now passes.

**The 250th move** changed a node's port to 9001, where a node with a fixed port was out of reach at `view().address`. A node has only 250 IP addresses.
Keeping the port and using them again was built, and broke the promise that every move gives a new address. Now the scenario's own move beyond them rejects the run, and a strategy's only restarts the node.
The test is `a_node_that_has_had_every_address_keeps_its_port`.

The tester also saw datagrams for one address overtaken across a `swap_addresses`. That is no fault: order.md puts a datagram on the link to the node that has its address at the send, so those were on two links.
