# YD4. A home's mapping followed a member to its new address

Status: fixed

**Found by** moving a member, and sending to its old public port. It got the datagram without having sent anything from its new address, so a node that did not register again could pass.

Mappings were kept by node. A member now loses them when it moves, swaps or is given an address. A NAT that a node has to itself keeps them, as stored failures expect.

**Test.** `crates/seedbed-sim/tests/sim/places.rs`.
