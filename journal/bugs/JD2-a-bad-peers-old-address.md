# JD2. A node that took over a bad peer's address was blamed for ignoring requests

Status: fixed

**How it showed.** With `swap_addresses` among the faults, 27 of 2,045 runs of the correct reference node beside bad peers failed `delivery-handled`.

**Cause.** A datagram was excused if it might be meant for the id of the address's last owner. These were for ids that the bad peer had invented.

**Fix.** Any datagram to the former address of a node that is not ours may be meant for another.

**Test.** `a_node_may_take_over_a_bad_peers_address`, whose parameters failed 26 of 64 seeds.
