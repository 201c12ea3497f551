# AA17. No check sees an executable's leaks, or a deadlock among locks that do not record their holder

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual, a model. Class: wrong pass. The trigger is plain use.

**Cause.** `no-deadlock` looked only at the Rust threads that stand for the program's, and `no-runaway` only at the adapter's heap.

**Fixed.** glibc's mutexes, written locks and joins hold a thread's id. A circle of those, or a wait for a thread that has ended, fails `no-deadlock`. If all threads wait for good, one of them
for musl's plain mutex or a lock that readers hold, the run is inconclusive. The test is `deadlocks` in `examples/executables`, which failed before the fix. Failing every process whose threads all wait for good was
rejected, since a correct program may idle on a condition until a signal comes.

**What is left.** Beside a thread that can wake, a wait for any other lock passes. Go's mutexes make no call at all. And a leak passes up to 1 GiB, even under a lower bound,
since what is resident depends on the machine. Watching the stores into a lock's word in a second execution, as for Rust nodes, has not been tried.

**Case.** `tests/open-bugs/programs/reader-waits-to-write.sh`.
