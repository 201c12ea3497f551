# YF12. A spared call does not wait for a thread that sleeps with its lock

Status: fixed

**Found by** reading the fix of [YF5](YF5-shared-function-meets-a-lock.md).

**How it shows.** A shared function takes a lock in a static, and another thread sleeps or blocks while it holds that. The run is `inconclusive` if it is repeated without sharing.

**Cause.** A rehearsal compares statics before and after the call, and a lock is then as it was. Sparing nothing beside a blocked thread would end sharing for every node that has a pool.

**Fix.** seedbed's own variables have pages to themselves, and the other statics are read-only during a rehearsal. Each write is noted and then carried out. A call is spared only if
every byte that a rehearsal wrote and put back has that value in the caller. Ending sharing at the first write would have ended it for any function that prints.

**Test.** `sharing::a_shared_function_waits_for_a_thread_that_sleeps…`, in the canaries.
