# AJ8. `on_port` misses a node's own port behind a NAT

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** Datagrams from a spared port were dropped in 49 of 50 runs, and a gate let them pass.

**Cause.** Patterns saw only translated addresses.

**Fix.** A flight keeps both ends' own ports, and a pattern matches those too: in gates, `spare` and conditions, in both directions.

**Test.** `a_pattern_knows_a_nodes_own_port_behind_its_nat`.
