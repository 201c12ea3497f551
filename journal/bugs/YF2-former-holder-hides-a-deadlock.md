# YF2. An idle thread hid a deadlock on a lock for readers and writers

Status: fixed

**Found by** a tester of [the observing of holders](../lock-holders.md).

**How it showed.** A thread took a lock twice and passed, if an idle thread had handed it the lock, had used the lock's memory before, or was a reader too. So did a recursive `parking_lot::Once`.

**Cause.** The first two are those of [YF1](YF1-idle-holder-not-seen.md). Also, one idle holder excused a lock that had several, and that `Once` was unknown.

**Fix.** A wait is excused only if every holder's is.

**Test.** `handed-rwlock`, `in-used-memory`, `beside-a-reader` and `parking-once` in the canaries' `threads::deadlocks`.
