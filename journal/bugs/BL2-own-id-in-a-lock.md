# BL2. A correct Rust executable fails no-deadlock if a contended mutex guards its process id

Status: open

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Promise.** executables.md: `no-deadlock` follows the locks of glibc; those of Rust "do not say who holds them".

**How it showed.** A `Mutex<u64>` holds `std::process::id()`. A worker holds it for 70 ms at a time, and main takes it in between, and keeps printing. At the end of the run: "nothing can wake some of its threads: thread main waits for thread main, in ...Mutex14lock_contended". The check is new in 2176df7b.

**Control.** The same program with 0 in the mutex passes.

**Cause** (by reading). `awaited` in seedbed-exec/src/deadlocks.rs takes any futex whose word is 2 for a mutex of glibc, and the word 8 bytes on for its owner. In a Rust mutex that is the data of the user. Any other number that happens to equal a thread id would do the same.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BL2/own-id-in-a-lock.sh`.
