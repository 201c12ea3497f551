# K6. The stock scenario passed plainly broken nodes

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** Five changes to the reference node passed every seed: no request sent before its first timeout, peers never saved, a
partial reply counted as none, a datagram ignored every 2 s in the calm tail, and one late answer with a record twice.

**Cause.** No rule existed for the first three. The fourth is C5. For the fifth, seven places judged one occasion in 32 after the first
20,000, and `lookup-recall` judged only a run's first 64 lookups.

**Fix.** Nothing is sampled. `lookup-recall` reads only as many tables as it takes to reach the nodes that a lookup missed. What this costs
the storm was not measured.

Three rules are new, each a promise, since the specification asks for none: `request-ends-once/sent` (`sends_within`),
`delivery-handled/partial` (`keeps_partial_replies`) and `upkeep-runs/saves` (`saves_peers`). Saved peers show only when no bootnode answers
a boot, so the last judges just those boots, and the reference node no longer saves its bootnodes. All five changes are now caught.
`benches/mutants/run` was not run again, so the other survivors of `mutants.md` may remain.

**Test.** `every_answer_of_a_long_run_is_judged`, `late_lookups_are_judged_like_the_first`, a test beside each new rule, and three broken
variants in `.ci/variants`. The tester's case fails on 4d099a0; this test was not run against that code.
