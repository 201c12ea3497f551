# HL3. A restart crashed in a build that links jemalloc without using it

Status: fixed

**Found by** a developer, while fixing [X15](X15-unprefixed-allocators.md).

**How it showed.** A library reads jemalloc's statistics, and only its `main.rs` declares the allocator. In its tests, a restarted node "touched invalid memory" inside jemalloc before its own code ran.

**Cause.** jemalloc's constructor started it in each boot, and left pointers to that boot's memory in the large statics that nodes share. A build whose global allocator is jemalloc escaped by accident: the server allocates once before it redirects
anything, so the constructor found the work done.

**Fix.** The server starts jemalloc on purpose, by one call of `nallocx`.

**Test.** `examples/stacks/tests/jemalloc_linked.rs`, which failed without that call.
