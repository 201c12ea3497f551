# BT3. No deadlock of musl's lock for readers and writers is seen, although the manual says that it is followed

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no, but 3e6f6a98 makes the promise. It passes at a2b645f4 too.

**Promise.** executables.md: "`no-deadlock` follows joins, and the mutexes and locks for readers of glibc, musl and Rust's standard library."

**How it showed.** A static musl program (1.2.3, with symbols) has a thread that ticks. Beside it, a reader asks to write (`rw`), or the lock is crossed with a mutex (`rm/mw`, `wm/mr`). All pass. So do two crossed rwlocks, and a stream's lock that is crossed with a mutex.

**Control.** The same source with glibc fails `no-deadlock` each time.

**Cause** (by reading). The arm for musl needs `is_in("pthread_rwlock_")`. musl has no unwinding tables, so only the innermost frame is known, and that is `sccp`. The wait is then `Unknown`. The fix's tests have no musl program.

**Fix.** The lock is told by its layout, which differs from a semaphore's in one word, and its holders are watched. Stripped, a circle is inconclusive. A stream's lock names its owner.

**Test.** `the_waits_of_musl_are_told_apart` in `examples/executables`, which failed before the fix. It is ignored where `musl-gcc` is missing. The tester's case was run again, and is right.
