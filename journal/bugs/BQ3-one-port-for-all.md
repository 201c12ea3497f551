# BQ3. A pong that named the answerer's own port passed the stock scenario

Status: fixed

**Found by** a tester of the discovery kit, a model. Class: wrong pass.

**How it showed.** Such a copy of the reference node passed 2,000 seeds, and failed the first with `faults=all,nat`.

**Cause.** Every node has port 9000, and no stock shape had a NAT.

**Fix.** The shape `hostile` has the fault `nat`. Giving nodes different ports was rejected, since the manual says that they are expected on 9000. A regression that was kept from a hostile seed, three in sixteen, is stale once.

**Test.** `some_stock_runs_have_a_nat_so_that_two_nodes_differ_in_their_ports` failed without the fix. The tester's node is `its_own_port_in_a_pong` in `.ci/variants`. The correct node passed 500 hostile runs.
The tester's script was run again, and is right.
