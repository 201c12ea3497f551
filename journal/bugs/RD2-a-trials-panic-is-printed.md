# RD2. A build with another kind of record printed a panic whenever it started

Status: fixed

**Cause.** A trial turns down an unsuitable copy of a function by panicking, as for records with ed25519 keys, and its process printed that as the scenario's panic.

**Fix.** The trial of a copy prints nothing.

**Test.** `a_decoder_is_turned_down_in_silence`.
It went with the hooks for decoding, which [AK2](AK2-record-values.md) deleted.
