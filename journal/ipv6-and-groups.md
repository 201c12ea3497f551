# IPv6, multicast and broadcast

## The problem

Only unicast over IPv4 crossed the network. Dual-stack `discv5` was green without one datagram of IPv6, and mDNS heard nothing. A stopgap asked each kernel whether it would have taken such
traffic, and made the run inconclusive. That guess had four bugs of its own (YD1, YD3, YD7, ZE2), and is gone.

## Addresses

| Option | Verdict |
| --- | --- |
| A second set of tables for IPv6 | Moves, swaps, chosen addresses, promises to undeclared nodes and ids would each need a twin |
| The IPv6 address ends in the IPv4 one, and its /64 follows from that | Chosen. One function maps it back, and every table serves both. A node with IPv6 alone keeps an IPv4 address that it cannot use. An IPv6 address that the scenario chooses is paired with such an address in a table |

An endpoint has no scope, since only `eth0` has link-local addresses. A socket remembers the interface that a scoped `bind` or `connect` tied it to, as on Linux.

A NAT filters IPv6 by the same rules and timeouts as IPv4, and translates nothing, as home routers do.

The mapped form of an address used to stand in for IPv6, even on a socket with `IPV6_V6ONLY`, where Linux refuses it. That remains only where a node has been given nothing else: at
`Place::Loopback`, which stored artifacts use, and after `map_address`.

## Groups

| Option | Verdict |
| --- | --- |
| An effect tells the world of each join, and a send goes to the members at that moment | Not built. A node that joins while the datagram travels would miss it, which is a loss that no fault allowed, and nodes that boot together do just that. A send would also depend on other nodes' turns, so a search could no longer treat those as independent |
| Every neighbour gets a flight, and its kernel decides on arrival | Chosen. There is no new decision, log entry or gap of the search: each copy is an ordinary datagram |

The price is a flight, and a line of the log, for each neighbour that does not listen. A copy's id follows from the send's and the receiver's number, so leaving a node out disturbs no other.

## What the comparison with Linux found

The model was written from memory of Linux first. Generated calls then showed these, among others.

| Linux | The model had |
| --- | --- |
| A name's scope is the socket's interface, and 0 once a disconnect has dropped that | Always `eth0` |
| Sockets on different interfaces share a port | They clashed |
| A socket that is tied to an interface cannot choose another for groups | It could |
| A multicast from `::1` does not even loop back | It did |
| A socket that is bound to a group keeps the source that it first got | It chose again |

The steps avoid two corners. Linux keeps the scope of a `bind` or `connect` that failed, even for an interface that does not exist, which the model follows only for UDP (WC8). And a machine without an IPv4 address can send from 0.0.0.0
if it names the interface, as a DHCP client does; the model answers `ENETUNREACH`.

## Cost

Echo storms of 500 nodes and a million datagrams, before and after IPv6 and names, ran at once on one core of a loaded machine. The hashes were equal. Plain nodes took 4.0 to 4.6% more processor time
in three pairs, which misses the aim of 3%. Tokio nodes took between 0.8% less and 0.5% more. Each turn now also carries the node's IPv6 addresses, which was not measured.
