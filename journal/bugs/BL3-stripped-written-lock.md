# BL3. A deadlock of a written lock of glibc passes if the static executable is stripped

Status: open

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Promise.** executables.md: "`no-deadlock` follows glibc's mutexes, written locks and joins", with no word of symbols.

**How it showed.** Two threads cross a `pthread_mutex_t` and a written `pthread_rwlock_t`, so every thread is stuck. Built with `-static -s`, seeds 0..3 pass. They are not even inconclusive.

**Control.** Without `-s` it fails `no-deadlock`.

**Cause** (by reading). `is_in_rwlock` in deadlocks.rs needs a function named `pthread_rwlock_`. With no names the wait is `Other`.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BL3/stripped-written-lock.sh`.
