# UD4. A worker's thread-local table was `diverged` if the main thread had read its own first

Status: fixed

**Found by** a tester of the last fixes.

**How it showed.** The main thread used its context, and then called a shared function that reads it. A worker called the function and then used its own context.

**Cause.** Threads were told apart only once a real call had kept memory in a thread-local. No call of the main thread had to, and the worker was spared on its boot's account. Only the main thread's thread-locals can be suspected.

**Fix.** In each attempt the first call by a thread other than a main one is real. Any thread-local that a call fills makes threads count apart, even one that holds no memory. That costs one real call for each function and attempt. A function that
allocates and changes a thread-local now runs once on each thread. If that first worker has also read its table beforehand, nothing is learnt, and a later worker that has not can still diverge, as in [K13](K13-correct-code-fails.md).

**Test.** `sharing::a_worker_fills_its_own_table_though_no_call_of_the_main_thread_had_to` in the canaries, whose first row was seen to fail without the fix. Both of the tester's cases pass.
