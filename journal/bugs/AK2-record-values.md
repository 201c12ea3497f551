# AK2. A decoded record's values are never unique, even with sharing off

Status: open

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

real-code: sharing makes "no change to the nodes". With `share!()`, `try_into_mut` fails on a value of a record that was just decoded (5 of 5, with sharing on and off). Decoding alone passes. The library makes fresh `Bytes`; that was read, and not run without hooks. Cause: `clone_of` in `sharing/originals.rs` always keeps a reference. seal mentions the clone, but warns only of addresses. Script: `record-values.sh`.

No fix has been tried yet.
