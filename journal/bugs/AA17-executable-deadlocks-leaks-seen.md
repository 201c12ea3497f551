# AA17. An executable's deadlock among Go's or `parking_lot`'s locks passes if another thread can wake

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual, a model. Class: wrong pass. The trigger is plain use.

**Cause.** `no-deadlock` looked only at the Rust threads that stand for the program's, and `no-runaway` only at the adapter's heap.

**Fixed.** A lock's holder is read from the lock, or else seen in a second execution that watches its word. So the mutexes and the locks for readers of glibc, musl and Rust are followed, whatever the other threads do. In a stripped
program a circle of what may be locks is inconclusive. So are threads that all wait for good, unless each is seen to be in a condition, a channel or a join, as a program that is done may be.
A process that holds more than the scenario's bound is inconclusive, however low that is. It cannot fail, since what is resident depends on the machine.

The tests are `deadlocks` and `limits::a_lower_bound_holds_for_a_process_too` in `examples/executables`, which failed before the fix. The case of a reader that waits to write was run again, and is right.

**What is left.** Beside a thread that can wake, a deadlock of Go's mutexes passes, since those make no call at all. So does one of `parking_lot`'s locks, or of Rust's lock for readers in a stripped program.

**Case.** `tests/open-bugs/programs/crossed-locks-of-go.sh`.

**Found since:** BT3 to BT6.
