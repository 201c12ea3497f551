# BT7. Correct executables that wait for a condition are now inconclusive: Rust with LTO or stripped, musl, and C++ futures

Status: open

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Caused by the fix:** yes, 3e6f6a98. Every program below passes at a2b645f4.

**Promise.** executables.md: threads that all wait for good are inconclusive "unless each waits for a condition, a channel or a join". No setting lets such a run pass.

**How it showed.**
1. A Rust program, built with `-Clto` or stripped, has a worker on a `Condvar`, a thread that ticks, and a `main` that feeds the worker and joins it. After exactly **two** notifications: "may be in a deadlock, if these are locks: thread main waits for thread thread-2". It is the same if the notifier has ended. A live server is hit whenever it is stopped at that count.
2. All threads wait for a condition: that Rust `Condvar`, `pthread_cond_wait` of static musl **with** symbols, and with symbols C++'s `future::wait` (the usual "wait until told to stop"), `latch`, `atomic::wait`, and Rust's `Barrier`. Each gives "all its threads wait for good, and thread main on what may be a lock".

**Control.** The Rust program without LTO passes, and so does the LTO one after three notifications. The C program passes with glibc.

**Cause** (by reading). A `Condvar`'s futex is a counter, and at 2 it is `CONTENDED`; the watcher takes the notifier for its holder. `CONDITIONS` needs a frame's name, which LTO inlines, musl cannot unwind to (`sccp`), and which it lacks for futures.

**Fix.** None has been built. Dropping either doubt would let deadlocks of stripped programs pass again. A mutex's word returns to 0 and a counter's does not, which is left to try.

**Test.** Expected to fail: `tests/open-bugs/BT7/condition-taken-for-a-lock.sh`.
