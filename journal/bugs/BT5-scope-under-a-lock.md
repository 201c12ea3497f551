# BT5. A Rust executable that deadlocks at the end of a `thread::scope` passes, even if all its threads wait for good

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is left by 3e6f6a98, and passes at a2b645f4 too.

**Promise.** executables.md: "`no-deadlock` follows joins, and the mutexes ... of Rust's standard library."

**How it showed.** `main` holds a `Mutex` and runs a `thread::scope` whose thread wants it. Those are the only two threads, the program has its symbols, and the run passes.

**Control.** With `spawn(..).join()` in place of the scope it fails `no-deadlock`.

**Cause** (by reading). A scope joins by parking, and `word == PARKED` is `Nobody`. Hosted nodes have `Kind::Scope` for this.

**Nearby, not in the script.** Beside a ticking thread, a circle through `OnceLock::get_or_init`, `pthread_once` or the guard of a C++ static also passes. Hosted nodes have `Kind::Once`. The manual's "other locks" may cover those.

**Fix.** A parked thread that is not seen to be in a channel may be waiting for any thread that descends from it. A circle through that is a failure if the scope's function is named and there is one such thread, and otherwise inconclusive.
So a stripped program is inconclusive too if a thread waits for good on a channel, with a lock that its own child wants. `may_wait_for_good` lets it pass. Rust's `Once`, glibc's `pthread_once` and the guards of C++ are watched like mutexes.

**Test.** `readers_scopes_and_initialisers_are_followed` in `examples/executables`, which failed before the fix. The tester's case was run again, and is right.

**Found since:** EB3, which this fix caused.

**Changed since.** With EB3 mended, such a circle is always inconclusive.
