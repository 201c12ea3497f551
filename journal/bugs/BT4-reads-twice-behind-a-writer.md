# BT4. A thread that reads glibc's lock twice, with a writer waiting in between, deadlocks and passes

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is left by 3e6f6a98, and passes at a2b645f4 too.

**Promise.** executables.md: "`no-deadlock` follows ... the mutexes and locks for readers of glibc".

**How it showed.** The lock prefers writers (`PTHREAD_RWLOCK_PREFER_WRITER_NONRECURSIVE_NP`, as servers set against starved writers). One thread reads, a second asks to write, and the first reads again. Both wait for good, beside a thread that ticks. The run passes, with symbols or without. This is the classic deadlock of such a lock.

**Control.** A reader that asks to write the same lock fails `no-deadlock`. So does the same program with Rust's `RwLock`.

**Cause** (by reading). Such a reader waits on the lock's first word, and not on one of its two futexes, so it is `Nobody` or `Unknown`. The writer waits for a thread that is not counted as stuck.

**Fix.** Such a reader is taken to wait for the writers that wait with no time limit. Stripped, the circle is inconclusive.

**Test.** `readers_scopes_and_initialisers_are_followed` in `examples/executables`, which failed before the fix. The tester's case was run again, and is right.
