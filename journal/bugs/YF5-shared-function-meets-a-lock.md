# YF5. A shared function could not wait for a stalled thread's lock

Status: fixed

**Found by** a tester of sharing.

**How it showed.** Under `preempt`, a shared function that takes a lock or reads a lazy table failed `no-escape` in up to 8 of 40 runs, and 15 were `inconclusive`.

**Cause.** Another thread was stalled with the lock. A real call was not allowed to wait, and a spared one did not have to.

**Fix.** A real call, or `prepare`, goes back into the node to wait. No call is spared while another of the node's threads is stalled or ready to run, nor after one has waited.
[YF12](YF12-holder-that-sleeps.md) is what that leaves.

**Test.** `sharing::a_shared_function_waits_for_a_stalled_thread…`, in the canaries.
