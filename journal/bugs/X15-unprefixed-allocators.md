# X15. An allocator that replaces `malloc` itself did not link

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** With jemalloc's `unprefixed_malloc_on_supported_platforms`, or mimalloc's `override`, the link failed with a duplicate
`malloc`.

**Cause.** seedbed defined the same symbols.

**Fix.** seedbed's are weak, so the allocator's win. They inherit seedbed's visibility: the C library cannot see that `malloc`, but would call that `free`. This was once taken to rule the fix out. But nothing has
been allocated there yet when the loader runs `.preinit_array`. A function in it sees whether a name was replaced, and then overwrites each of the allocator's entry points with a jump to seedbed's, as a server always did for the prefixed ones.

Two forms failed on the way.

| What failed | Why |
| --- | --- |
| jemalloc, at a node's restart | Its constructor ran in each boot. That is [HL3](HL3-jemalloc-that-is-only-linked.md) |
| mimalloc, with C++ and `lto = "fat"` | The table of entry points was in one object with seedbed's weak `operator new`, so the assembler bound its `.weakref` to that, and mimalloc's stayed live. Names that seedbed defines are now listed by plain references |

A scratch project then ran C++ strings, exceptions, aligned `new` and the C library's rarer functions, in nodes and in an ordinary threaded test. Both allocators passed with thin and fat LTO. Before the last change they
had also passed with lld, GNU ld and gold, stripped, and without PIE.

Every `malloc` and `free` costs one more jump, which was not measured. In such a build the ordinary tests run on the C library's allocator too, and a program's own `operator new` is bypassed.

**Test.** The last two commands of `.ci/stacks`. The same features failed to link before the fix.
