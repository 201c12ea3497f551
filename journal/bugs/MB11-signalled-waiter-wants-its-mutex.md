# MB11. An executable's deadlock passes if a thread in it has been signalled, and wants its mutex back

Status: fixed

**Found by** reading, by a model. Class: wrong pass.

**Cause.** Any wait with `pthread_cond_wait` among its frames was taken for a condition. That function also takes the mutex again.

**Fix.** Its plain waits are those of a mutex.

**Test.** `abc/..bna` in `a_wait_is_named_only_by_the_function_that_makes_it`, which passed before the fix.
