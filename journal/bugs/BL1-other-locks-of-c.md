# BL1. A timed lock of the C library hides an endless loop, and a stream's lock hides a loop or a deadlock

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Promise.** linux.md: a busy thread that wants a lock counts as waiting only once it is seen to rest. real-code.md: `no-deadlock` "knows the locks of ... the C library".

**How it showed.** The loop of BH2 (lock, unlock, yield, beside a thread that sleeps 2 ms under the lock every 30 ms) passes if it takes the lock with `pthread_mutex_timedlock` or `flockfile`. Two threads that cross `flockfile(stderr)` and a `std::sync::Mutex` pass too, although every thread of the node is stuck.

**Control.** With `pthread_mutex_lock` the loop does not pass, and the deadlock fails `no-deadlock`.

**Cause** (by reading). `meaning_of_futex` in hosted/waits.rs takes every futex that it does not know for `Idle`. It names neither `pthread_mutex_timedlock` nor the private locks of glibc. The `clocklock` and timed `pthread_rwlock` calls are missing too, but were not tried.

**Fix.** For loops, the kind of wait no longer matters: see [judging work that waits](../stuck-nodes.md#work-that-waits). That also settles the lead about condition variables. For deadlocks, any plain wait of the C library for the value 2, outside a barrier, is a mutex, whatever its function is called.

**Test.** `held_up_loops::a_loop_that_other_threads_hold_up_never_passes` in the canaries, of whose 44 generated loops 31 passed before the fix, and `the_lock_of_a_stream_is_followed_like_any_other` beside it, which failed too. The tester's case was run again, and is right.
