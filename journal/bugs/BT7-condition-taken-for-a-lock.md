# BT7. Correct executables that wait for a condition are now inconclusive: Rust with LTO or stripped, musl, and C++ futures

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Caused by the fix:** yes, 3e6f6a98. Every program below passes at a2b645f4.

**Promise.** executables.md: threads that all wait for good are inconclusive "unless each waits for a condition, a channel or a join". No setting lets such a run pass.

**How it showed.**
1. A Rust program, built with `-Clto` or stripped, has a worker on a `Condvar`, a thread that ticks, and a `main` that feeds the worker and joins it. After exactly **two** notifications: "may be in a deadlock, if these are locks: thread main waits for thread thread-2". It is the same if the notifier has ended. A live server is hit whenever it is stopped at that count.
2. All threads wait for a condition: that Rust `Condvar`, `pthread_cond_wait` of static musl **with** symbols, and with symbols C++'s `future::wait` (the usual "wait until told to stop"), `latch`, `atomic::wait`, and Rust's `Barrier`. Each gives "all its threads wait for good, and thread main on what may be a lock".

**Control.** The Rust program without LTO passes, and so does the LTO one after three notifications. The C program passes with glibc.

**Cause** (by reading). A `Condvar`'s futex is a counter, and at 2 it is `CONTENDED`; the watcher takes the notifier for its holder. `CONDITIONS` needs a frame's name, which LTO inlines, musl cannot unwind to (`sccp`), and which it lacks for futures.

**Fix.** `futex_waits.rs` first tells whose wait it is from the form of the call, and then reads what that library keeps beside the futex.

- Rust's `Condvar` and `Barrier` wait on a word that is as it was at the latest wake, or 0 if there was none. A lock is free when it wakes a waiter. That costs one read of memory at each wake.
- musl waits for a condition on a word in the frame of that call, and joins on a word of the thread's record.
- A C++ future is known by its function.

A `latch` or an `atomic::wait` makes the same call as a lock that is built on it, so threads that all wait for good on one are still inconclusive. The message now names the way to a pass: `Executable::may_wait_for_good`, which lifts doubts and no failure.

**Test.** `a_condition_is_not_taken_for_a_lock` and `the_waits_of_musl_are_told_apart` in `examples/executables` failed before the fix. The second is ignored where `musl-gcc` is missing. `a_program_can_be_cleared_of_a_doubt_but_not_of_a_deadlock` tests the new call. The tester's case was run again, and is right.

**Found since:** EB4, which this fix caused.

**Changed since.** With EB4 mended, a condition is recognised only by its function. A program without that name needs `may_wait_for_good`.
