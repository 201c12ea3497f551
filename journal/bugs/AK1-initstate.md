# AK1. C's `initstate` is ignored, and writes into the next boot's memory

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

(seal): each boot has its own "state of C's `rand`". After `initstate(100, …)`, `random()` still has the seed 1. A second boot's call writes to the first boot's table. That changes a live `Vec`, or fails `no-escape` if the table was mapped. Expected: a pass. Each failed 5 of 5. `srandom` and a single boot pass. Cause: `seal/libc/libc_state.rs` replaces `random`, but not `initstate`, `setstate` or `lcong48`. One node's `lcong48` also changed the next one's `nrand48`. Script: `initstate.sh`.

**Fix.** `initstate`, `setstate`, `lcong48`, `erand48`, `nrand48` and `jrand48` use the boot's own state. It costs nothing.

**Test.** The programs `initstate` and `lcong48` of `on_linux`, which also run on the real kernel. Both failed without the fix. The first case now passes.
