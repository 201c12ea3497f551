# BO5. mallinfo2 misses what a shared library allocates, so its check for leaks passes (what is left of AK4)

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**Promise.** AK4: `mallinfo` and `mallinfo2` "describe the caller's own heap". seal.md does admit that what libraries allocate "is not counted as the node's", so this may be taken as a limit.

**How it showed.** A shared library reads `mallinfo2().uordblks`, leaks 1 MB, and reads it again. It does not see the leak (3 of 3), so a check for leaks would pass. The case asserts that it is seen.

**Control.** Linux shows the leak. The node passes without that assertion.

**Cause,** by reading. `seal/memory/malloc.rs` hides `malloc` from libraries, but exports `mallinfo` and `mallinfo2` to them (`nm -D` shows it). So a library allocates on one heap, and is told of another.

**Fix.** `seal/memory/library_heap.rs` points each library's imports of the allocating functions at stand-ins that note the block for the running boot. `mallinfo` adds them all, and `live_bytes` all but the C library's own, whose caches the first node pays for. So a check of the scenario's for leaks sees a library's too. Moving those blocks to the node's heap was rejected: its addresses would then depend on the machine's `libstdc++`. Each such allocation costs an entry in a map.

**Test.** `mallinfo_counts_what_libraries_allocate` tries seven ways to allocate, and `what_a_library_allocates_counts_as_its_nodes` tries `live_bytes`. They were written first, but the old build hung before it reached them (BO3). The first case failed without the fix, and now passes.
