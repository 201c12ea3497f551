# MB1. With glibc 2.43, an executable passes that joins a thread under a lock which that thread wants

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: wrong pass.

**Cause.** A join was told by the thread's id in its futex. glibc 2.43 waits on a word that holds 2, and a wait that no rule knew was taken for a condition.

**Fix.** A join is told by the address that Linux clears when the thread ends, and [a wait that is not recognised has no answer](../waits-of-executables.md).
Linked nodes had the same default, so their locks are now [tried when a build starts](../trying-what-is-recognised.md).

**Test.** `a_circle_of_waits_or_a_lock_of_an_ended_thread_is_a_deadlock`, which the finder saw fail on that system. It passes under `tools/newest-system`.
