# TY3. A function with a lazy static was never shared on short-lived threads, since TX5's fix

Status: fixed

**Found by** a tester of the last fixes.

**How it showed.** Nodes that made each call on a new thread of the blocking pool were `inconclusive`.

**Cause.** [TX5](TX5-thread-local-table-diverges.md)'s fix gave each thread one real call as soon as the function had kept any memory.

**Fix.** Threads are told apart only once a call has kept memory and changed a thread-local.

**Test.** The rows for statics in `sharing::a_function_with_a_table_or_a_buffer_is_still_shared…` now allow under 17 real calls, where they had needed at least 17.
