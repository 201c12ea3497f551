# AN4. A mixed network is green although no node of its broken type ever ran

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** With five nodes, three types and a bad peer, a broken third type passed 32 of 32 runs. So did a broken new release, with the default `faults`.

**Cause.** A bad peer used up a type's turn, and the scenario made demands only of the nodes that existed.

**Fix.** Bad peers take no turn. Some run must boot each listed type and each new release, or a `sometimes` is unmet. A new release must also exercise
`reply-whole`, `valid-handshake-accepted` and `nonce-unique` itself, so that the old one's events do not stand in for its own.
Runs with several types and bad peers have other logs than before.

**Test.** These failed without the fix: `a_bad_peer_takes_no_types_turn`, `a_type_of_node_that_never_runs_stays_unmet` and
`so_does_a_release_that_never_runs_or_is_never_judged`.
