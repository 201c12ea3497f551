# AJ15. A `move` takes a node out of its `Subnet`

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** A member no longer heard its neighbours' multicasts, in 39 of 50 runs.

**Cause.** Its later addresses were those of `Internet`.

**Fix.** It gets an address of its subnet that nobody has had. A /24 has room for 250 of those, so after that it leaves as before. Reusing one would be `swap_addresses`, which the scenario may not have allowed.

**Test.** `a_member_moves_within_its_subnet_while_that_has_an_unused_address`.
