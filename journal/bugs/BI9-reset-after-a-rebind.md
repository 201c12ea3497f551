# BI9. A reset that is lost as it leaves never ends a home member's side, if the home's mapping has gone

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** faults.md: "A TCP connection is reset at both ends". network.md: "That reset ends the other side even if it is lost, unless a gate drops it". AJ9's entry names failed sends and NATs. BI3 is another remainder, with another cause.

**How it showed.** Bob shares a home with Cy, and is connected to Ada. The NAT rebinds, Ada's sends fail, and the scenario calls `reset_connections(ada, bob)`. Bob's end is open an hour later, in 10 of 10 seeds.

**Control.** Behind a NAT of his own, with the same faults, 10 of 10 pass. So they do in the home without the failing sends.

**Cause,** by reading. `leave_receiver_open` sets `datagram.to` to `None`. `lose_segment` (`world/network/segments.rs`) hands a forced reset to `datagram.to`, and not to the flight's `receiver`, so it goes back to its sender.

**Fix.** As it leaves, such a reset notes which member has its connection. The flight's receiver would be only a guess.

**Test.** `tcp::paths::a_lost_reset_finds_the_member_of_a_home_whose_mapping_has_gone` in the canaries, which was not run before the fix. The tester's case is right now.
