# AL5. A C program that calls `pthread_exit` aborts

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use.
- **Promise:** a program "runs as a node as it ships", and "Programs bring their loader and libraries" (executables.md).
- **Steps:** `thread-exit.sh`. A thread of a dynamically linked C program ends with `pthread_exit`.
- **Expected:** it is joined, as on Linux.
- **Got:** `no-escape`: "libgcc_s.so.1 must be installed for pthread_exit to work". `pthread_cancel` aborts too, and `backtrace` gives no frames.
- **How often:** every run, in two programs.
- **Control:** the thread returns instead.
- **Cause:** `seedbed-image/src/libraries.rs:54` packs only what the loader lists. glibc opens `libgcc_s.so.1` by itself. The page warns of `dlopen`, but this program never calls that.

**Fix.** An image with glibc gets the `libgcc_s.so.1` from beside it, unless it has one. That adds about 120 KB.

**Test.** `a_thread_that_ends_by_unwinding`. It failed before the fix. The tester's case was run again, and passes.
