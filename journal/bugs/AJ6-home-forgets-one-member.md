# AJ6. `rebind` makes a home's NAT forget only one member

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** After `rebind` of one member, a datagram for another's old public port arrived in 70 of 70 runs.

**Cause.** It forgot by node.

**Fix.** It forgets the mappings and pinholes of the whole home.

**Test.** `a_homes_nat_forgets_all_its_members_at_once`.
