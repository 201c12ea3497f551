# BL3. A deadlock of a written lock of glibc passes if the static executable is stripped

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Promise.** executables.md: "`no-deadlock` follows glibc's mutexes, written locks and joins", with no word of symbols.

**How it showed.** Two threads cross a `pthread_mutex_t` and a written `pthread_rwlock_t`, so every thread is stuck. Built with `-static -s`, seeds 0..3 pass. They are not even inconclusive.

**Control.** Without `-s` it fails `no-deadlock`.

**Cause** (by reading). `is_in_rwlock` in deadlocks.rs needs a function named `pthread_rwlock_`. With no names the wait is `Other`.

**Fix.** The lock is told by the form of its call, its first word and its writer's id together, which need no name. If only readers hold it, a stripped program is inconclusive.

**Test.** `deadlocks::a_lock_is_followed_by_watching_it_and_what_cannot_be_followed_does_not_pass` in `examples/executables`, of whose 25 programs 16 were misjudged before the fix. The tester's case was run again, and is right.
