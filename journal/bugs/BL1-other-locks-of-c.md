# BL1. A timed lock of the C library hides an endless loop, and a stream's lock hides a loop or a deadlock

Status: open

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Promise.** linux.md: a busy thread that wants a lock counts as waiting only once it is seen to rest. real-code.md: `no-deadlock` "knows the locks of ... the C library".

**How it showed.** The loop of BH2 (lock, unlock, yield, beside a thread that sleeps 2 ms under the lock every 30 ms) passes if it takes the lock with `pthread_mutex_timedlock` or `flockfile`. Two threads that cross `flockfile(stderr)` and a `std::sync::Mutex` pass too, although every thread of the node is stuck.

**Control.** With `pthread_mutex_lock` the loop does not pass, and the deadlock fails `no-deadlock`.

**Cause** (by reading). `meaning_of_futex` in hosted/waits.rs takes every futex that it does not know for `Idle`. It names neither `pthread_mutex_timedlock` nor the private locks of glibc. The `clocklock` and timed `pthread_rwlock` calls are missing too, but were not tried.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BL1/other-locks-of-c.sh`.
