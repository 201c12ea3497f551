# Points in a node's own code

## The problem

A branch deep in a node could be watched only through its log, and could not be forced. FoundationDB has `BUGGIFY` and code probes for that.

## Options

| Question | Chosen | What lost |
| --- | --- | --- |
| How it costs nothing in production | A feature of `seedbed-node` that the simulator turns on. Cargo does not unify the features of dev-dependencies into a plain build | A pointer that is tested at run time, which leaves a branch and the names in production. A `--cfg`, which users would have to set, and which compiles everything again |
| How a strategy learns the names | The linker collects them, so a report also lists those that no run passed | Learning them as they are passed, which could never force a first passage |
| What the decision is | An impairment: one name is on in one node for a while. Recording, replay, shrinking and stories came with that | A decision for each passage. It could fail the third write alone, but needs stable ids for passages inside a turn |
| How the decision names it | 16 bytes: the name, or its start and a hash. So it outlives edits that move the point | The whole name, which would widen every entry of the log. An index, which an edit changes |

## Several at once

At first a node had one point on, and a second silently replaced it ([NP3](bugs/NP3-a-fault-point-that-names-nothing.md)). A turn's conditions are copied for every input, so they cannot hold a list. They hold up to 16 indices, and a scenario that asks for more is rejected. A bit for each point would have bounded the points of a build instead.

A third of a strategy's switchings last until `calm`, and would have piled up until all were on. So such a one ends the last like it, and a strategy has at most four on in a node. That number was not tuned.

## Limits

Cargo's resolver 1 does unify the features of dev-dependencies ([NP6](bugs/NP6-resolver-1-keeps-fault-points.md)). A node's first boot comes before any strategy's step, so a point in the boot is forced only after a restart, or by script. The rate of switching is that of other hazards, times 16, and was not tuned.
