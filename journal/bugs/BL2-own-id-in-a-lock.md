# BL2. A correct Rust executable fails no-deadlock if a contended mutex guards its process id

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Promise.** executables.md: `no-deadlock` follows the locks of glibc; those of Rust "do not say who holds them".

**How it showed.** A `Mutex<u64>` holds `std::process::id()`. A worker holds it for 70 ms at a time, and main takes it in between, and keeps printing. At the end of the run: "nothing can wake some of its threads: thread main waits for thread main, in ...Mutex14lock_contended". The check is new in 2176df7b.

**Control.** The same program with 0 in the mutex passes.

**Cause** (by reading). `awaited` in seedbed-exec/src/deadlocks.rs takes any futex whose word is 2 for a mutex of glibc, and the word 8 bytes on for its owner. In a Rust mutex that is the data of the user. Any other number that happens to equal a thread id would do the same.

**Fix.** That word is believed only if glibc made the call. Any other mutex is watched in a second execution, as those of Rust nodes are, so its holder is the thread that was seen to take it.

**Test.** `deadlocks::a_lock_is_followed_by_watching_it_and_what_cannot_be_followed_does_not_pass` in `examples/executables`, of whose 25 programs 16 were misjudged before the fix. The tester's case was run again, and is right.
