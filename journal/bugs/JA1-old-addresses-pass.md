# JA1. A scenario with the addresses of 0.3.0 passed, since its nodes never met

Status: fixed

**Found by** running the cases that were right on 0.3.0.

**How it showed.** That release's manual gave node `n` the address `127.1.(n / 256).(n % 256)`. Since nodes have had [places](../places.md), what they sent there reached nobody.
Checks that forbid something then held, so scenarios with planted bugs passed, and so did their complete searches. Only the summary's count of traffic that went nowhere showed it.

**Fix.** If neither the scenario nor the run names a place, a datagram for the address that one of its nodes would have at `Loopback` rejects the run, with the remedies.
The node may be declared later, and a gate may drop the datagram. An address of no node is only counted, as before.

| Other option | Why not |
| --- | --- |
| Deliver to the old address too | The answer comes from another address, which a node that compares them ignores: the same wrong pass |
| Repeat the run on loopback | Seeds of one table would differ in their place, and a verdict would not be of the run that was planned |

Binding or connecting a socket to such an address counts too, since that socket would hear no other node. A node that only compares with one is not noticed.

**Test.** `a_send_to_a_nodes_loopback_address_is_rejected_unless_a_place_is_named`, for plain nodes, and `a_use_of_a_nodes_loopback_address_is_rejected_unless_a_place_is_named` for sockets.
