# TX1. A scratch buffer or a worker's thread-local ended all sharing of a function, since TM6's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** 100 nodes whose shared function kept a context or a growing buffer for each thread were `inconclusive`.

**Cause.** [TM6](TM6-lazy-tables-still-diverge.md) takes a call that keeps memory and changes no static for one that has filled an entry on the heap. It saw only words that had been pristine, and only the main thread's thread-locals. An existing test had failed for the same rule, and I took that for an oddity of its function.

**Fix.** A digest of the running thread's thread-locals is compared too, without the counters of hash maps. Once a function has kept memory, the digest also covers the statics that had changed already, so other
functions do not pay for that. A buffer that is reached only through the heap still looks like an entry, and ends sharing with no warning. The manual says so.

**Test.** `sharing::a_function_with_a_table_or_a_buffer_is_still_shared_and_one_that_keeps_more_blocks_is_not` in the canaries counts the real calls, as the reviewer asked. It was not run without the fix; two of its rows are the tester's cases.
