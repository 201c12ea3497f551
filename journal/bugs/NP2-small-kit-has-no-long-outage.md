# NP2. The small kit never brings back a node that its peers gave up on

Status: fixed

**Found by** a tester, a model. Class: missed bug. It was in no release.

**How it shows.** A node never readmits a peer that it has evicted. With a timeout of 30 s, 1,000 of 1,000 runs pass. With `set_longest_fault(secs(45))`, seed 5 catches it. Eviction that stops working after 100 s passes too.

**Cause.** Downtimes last 10 s at most and partitions 20 s, and nobody leaves or joins later. The kit could draw one outage of about `settling`.

**Fix.** A long run has an early and a late outage of `settling` and 10 s, in which some nodes are down, some are cut off and some leave. One node joins after the second.

**Tests.** `a_node_that_its_peers_have_given_up_on_must_be_found_again`, `an_old_network_must_drop_a_node_that_leaves`, `an_old_network_must_take_in_a_node_that_joins`.
