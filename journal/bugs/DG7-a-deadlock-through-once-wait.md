# DG7. A deadlock through `OnceLock::wait` passes

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** One thread is in `get_or_init` and wants a mutex, whose holder is in `OnceLock::wait`. The run passed.

**Cause.** Only `Once::call` was known as a wait for a lock.

**Fix.** `Once::wait` is one too while the `Once` runs, and each build tries that it is recognised. A lock of a file belongs to an open file and not to a thread, so a circle through `File::lock` is still like one through a semaphore ([the limits](../../docs/limits.md#loops-and-deadlocks)).

**Test.** `awaiting_a_value_that_is_being_made_is_waiting_for_a_lock`, which failed without the fix, and `awaiting_one_that_nobody_has_begun_is_idling`.
