# AK4. `mallinfo2` misses the node's heap, and makes a run diverge

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

seal: one seed gives "the same event log". A node that emits its use of memory from `mallinfo2` is `diverged` (5 of 5). It passes without the call. A leak of 8 MiB does not show there, so such a check for leaks passes (5 of 5). Cause: `seal/memory/malloc.rs` leaves the call to the C library's shared heap. This is near the admitted leak of shared libraries. Script: `mallinfo.sh`.

**Fix.** `mallinfo` and `mallinfo2` describe the caller's own heap, `malloc_trim` frees nothing, and `malloc_info` is refused. It costs nothing.

**Test.** The program `mallinfo` of `on_linux`, which also runs on the real kernel. It failed without the fix. The first case now passes.

The fix left BO5, which is fixed too.
