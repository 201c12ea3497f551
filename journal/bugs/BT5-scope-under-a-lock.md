# BT5. A Rust executable that deadlocks at the end of a `thread::scope` passes, even if all its threads wait for good

Status: open

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is left by 3e6f6a98, and passes at a2b645f4 too.

**Promise.** executables.md: "`no-deadlock` follows joins, and the mutexes ... of Rust's standard library."

**How it showed.** `main` holds a `Mutex` and runs a `thread::scope` whose thread wants it. Those are the only two threads, the program has its symbols, and the run passes.

**Control.** With `spawn(..).join()` in place of the scope it fails `no-deadlock`.

**Cause** (by reading). A scope joins by parking, and `word == PARKED` is `Nobody`. Hosted nodes have `Kind::Scope` for this.

**Nearby, not in the script.** Beside a ticking thread, a circle through `OnceLock::get_or_init`, `pthread_once` or the guard of a C++ static also passes. Hosted nodes have `Kind::Once`. The manual's "other locks" may cover those.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BT5/scope-under-a-lock.sh`.
