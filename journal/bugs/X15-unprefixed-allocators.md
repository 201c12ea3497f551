# X15. An allocator that replaces `malloc` itself does not link

Status: open

**Found by** a tester of the connectors.

**How it showed.** With jemalloc's `unprefixed_malloc_on_supported_platforms`, or mimalloc's `override`, the link fails with a duplicate
`malloc`.

**Cause.** seedbed defines the same symbols.

**Fix.** None. Making seedbed's weak would let the link succeed, but its `malloc` must be hidden from the C library and its `free` must not,
and the other allocator's would inherit that. The C library would then free its own blocks into that allocator. Turning the feature off for
tests avoids it.

**Test.** `tests/open-bugs`.
