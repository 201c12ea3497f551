# MF4. A small sweep of `lighthouse` was red with no failure

Status: fixed

**How it showed.** 32 seeds from 46820000, with `nodes=6..19 duration=38s lookup_interval=16s subnets=22`. No node of the type that must learn its address had accepted a handshake.

**Cause.** The kit was at fault. Such a node has no address until ten peers have voted, so in a small network nobody can dial it.

**Fix.** Its handshakes are demanded only of a run with three times as many nodes as its quorum.

Trying other sizes showed one more of the kind. With 30 nodes and `duration=10s`, no ping of the crate's is ever due, and `recovers/record` was unmet in 16 seeds.
Above 16 nodes, where no run waits for the pings, it is now demanded only of a calm tail that outlasts them.

**Test.** `a_node_that_must_learn_its_address_owes_a_handshake_only_where_it_has_the_votes`.
