# WC7. A datagram for a home's NAT could travel on the wrong member's link

Status: fixed

**Found by** punching a hole to a home's second member. A datagram got its link and its gates when it was sent. If the mapping was made only while it travelled, those were the ones of the port's last user, or of the first member. So it escaped a gate for its real receiver, and a later datagram overtook it in 50 of 100 runs with no fault.

**Fix.** A datagram for a port that no member has used names no receiver, and is spared what any member's would be. When a member takes a port, what is on its way there joins that member's link and meets its gates.

Two other designs were rejected without being built. One order for a whole NAT would hide every race in which one member hears before another. Applying gates on arrival would hold a datagram behind later ones, which were held as they left.

That left its latency and its link's loss, which were drawn when it left: one passed a link that loses everything in 20 of 20 runs. Now no link loses it until it has a receiver, and it then takes at least that link's latency.
It cannot arrive sooner than it was due, since that moment may have passed. A search names a gap if a gate catches such a datagram, if the latencies differ, or if other traffic is on either link.

**Tests.** `a_datagram_that_leaves_before_its_mapping_meets_its_receivers_link`, `datagrams_that_leave_before_their_mapping_*` in `crates/seedbed-sim/tests/sim/places.rs`, and `crates/seedbed/tests/exhaustive/homes.rs`.
