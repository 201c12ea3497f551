# AK2. A decoded record's values are never unique, even with sharing off

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

real-code: sharing makes "no change to the nodes". With `share!()`, `try_into_mut` fails on a value of a record that was just decoded (5 of 5, with sharing on and off). Decoding alone passes. The library makes fresh `Bytes`; that was read, and not run without hooks. Cause: `clone_of` in `sharing/originals.rs` always keeps a reference. seal mentions the clone, but warns only of addresses. Script: `record-values.sh`.

**Fix.** The hooks for decoding are deleted, so each node decodes for itself. A record's fields are private, so a clone cannot be given fresh values. The check of its signature is still shared.
These hooks had [gained 8% to 11%](../speed-of-the-discv5-crate.md) with the `discv5` crate; the loss was not measured again.

**Test.** `a_decoded_record_is_the_nodes_own`. It failed without the fix. The first case now passes.
