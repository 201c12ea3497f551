# BB2. Pointing a scenario at another type of node is confirmed as a fix, and its kept regression turns green

Status: open

A tester of the clients and connectors, a model, found it, from another tester's reading.

**Promise.** "Only the scenario that failed confirms a fix". Its source, which is "its function, and the helpers…", must be as it was (`docs/failures.md`).

**How it shows.** `another-node-is-a-fix.sh`. Keep a failure of `fn echoes(sim: &mut Sim<Tokio<Broken>>)`. Change that line to `Sim<Tokio<Stub>>`, and leave the broken node as it is.
`replay --adapt` says "PASS … the failure was not found in 822 runs; the old build failed 5 of 5". `cargo test` is green, though the regression now guards nothing.
It needs two types that take the same configuration, such as two versions of a node.

**How often.** 3 of 3, in two projects.

**Control.** The same change of type in the function's body, with `start_as`, is `STALE`.

**Cause.** `source_hash` (`seedbed-macros/src/helpers/source.rs`) hashes `scenario.block`, and not the signature. The recorded calls do not tell the types apart either. Unlike XA2, the edit is in the scenario's own function.

Class: wrong pass. The trigger is plain use.
