# RD1. Records with libsecp256k1's keys made correct nodes inconclusive

Status: fixed

**How it showed.** With `seedbed_secp256k1::share!`, nodes that decoded such a record and then made a key had other logs with sharing off, in 100 of 100 runs.

**Cause.** The hooks took every copy of `Enr::decode` whose layout fitted, of any release. Those keys fill a lazy context and seed the node's generator, which then happened only in nodes that really decoded.

**Fix.** A copy's trial must reach a hook of k256 0.14.

**Test.** `a_decoder_with_other_keys_runs_in_each_node`.
It went with the hooks for decoding, which [AK2](AK2-record-values.md) deleted.
