# C1. The shipped nightly suite failed `lookup-recall`

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** About 160 runs a night would have failed, all of the shape `some_faults,all_alone`. One returned 53 of the 128 closest
nodes, against a promise of 75%.

**Cause.** The reference node was at fault. A boot looked up only its own id, started from its eight nearest saved peers, and ignored the
bootnodes once 16 peers were live. After many restarts a node and its neighbours knew only each other.

**Fix.** After joining, the node looks up a key in each empty far bucket. It saves one peer from each bucket. A lookup whose target's bucket
is empty starts from the bootnodes too. The three were measured only together. The check was not loosened; it now judges more lookups than
before (K6, K25). Every log of the reference node changes.

**Test.** `a_node_that_knows_only_its_own_half_asks_its_bootnode_for_the_other` and
`a_boot_looks_beyond_its_neighbours_before_its_first_refresh`. `a_schedule_does_not_shrink_into_a_defect_that_needs_less` no longer found a
run of 20 nodes in which the harder defect comes first, and in a smaller network it picked a run that both defects explain, where shrinking
may rightly change the group. It now picks a run of two nodes whose log the easier defect has not changed at all. What it asserts is
unchanged. The tester's case fails on 4d099a0; this test was not run against that code.
