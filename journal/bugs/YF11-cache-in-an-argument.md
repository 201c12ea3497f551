# YF11. A shared function that fills a cache in its argument changes the log

Status: fixed

**Found by** a tester of sharing, with [YF4](YF4-writes-to-a-prepared-table.md).

**How it shows.** The function takes a `&Record` with a `OnceLock` in it, and the node reads that later. The run is `inconclusive` if it is repeated without sharing.

**Cause.** A rehearsal uses the caller's own argument, and does not see writes to it. Comparing its bytes would miss a cache that this caller has filled and the next has not.

**Fix.** Unless the arguments are plain numbers and text, the node's heap and stacks are read-only during a rehearsal, and a write ends sharing, with a warning.
Such a call is also rehearsed, before it is made, whenever a tag, a length or a null pointer in its arguments has a value that is new. That looks at 4 KiB, within three pointers.
A cache that lies further off is seen if it is empty in any rehearsal.

Refusing the types was not possible: `Freeze` is unstable, and `OnceLock` is `RefUnwindSafe`.

**Test.** `sharing::a_function_that_fills_a_cache_in_its_argument…`, in the canaries.
