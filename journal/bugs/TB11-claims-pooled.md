# TB11. A claimed rule that was never exercised was green in a mixed network, or with a chosen shape

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A type of node claimed `Encrypted` and never emitted it. Beside a type that did, or with `shape=small_caches`, the exit
status was 0.

**Cause.** Counts were pooled over all nodes, and three shapes demanded nothing.

**Fix.** Seven rules that rest on optional events are demanded of each type. A shape that is chosen by name demands every claim. Demanding
every rule of each type was tried first: a run of three seconds then left four unmet for a correct node, since it probes only four nodes.

**Test.** `a_type_of_node_that_is_never_judged_does_not_hide_behind_another`. The tester's case fails on 4d099a0; this test was not run
against that code.
