# AA17. A deadlock among Go's or `parking_lot`'s locks passes if the executable is stripped, or goes on to exit

Status: fixed

Found in 0.4.0 by a reader of the project's journal of bugs and its manual, a model. Class: wrong pass. The trigger is plain use.

**Cause.** `no-deadlock` looked only at the Rust threads that stand for the program's, and `no-runaway` only at the adapter's heap.

**Fixed.** A lock's holder is read from the lock, or else seen in a second execution that watches its word. So the mutexes and the locks for readers of glibc, musl and Rust are followed, whatever the other threads do. In a stripped
program a circle of what may be locks is inconclusive. So are threads that all wait for good, unless each is seen to be in a condition, a channel or a join, as a program that is done may be.
A process that holds more than the scenario's bound is inconclusive, however low that is. It cannot fail, since what is resident depends on the machine.

The tests are `deadlocks` and `limits::a_lower_bound_holds_for_a_process_too` in `examples/executables`, which failed before the fix. The case of a reader that waits to write was run again, and is right.

**Fixed later.** Go's table of goroutines is read, and `parking_lot`'s waits are told by their functions. Their holders cannot be found, so the run is inconclusive if one and the same wait lasts from the stop until the boot has run on for 12 s.
The cost is that a correct program needs `may_wait_for_good` if it keeps such a lock while it waits for input, and another goroutine wants it. Rust's lock for readers is followed in a stripped program too.
The tests are `a_goroutines_wait_for_a_mutex_must_end` and `a_wait_for_a_lock_of_parking_lot_must_end`, which failed before the fix. The second has a stand-in for the library, and the real one was tried once. The case of Go's crossed mutexes was run again, and is right. Only Go 1.19 was tried.

**Fixed at last.** [A wait that is not recognised has no answer](../waits-of-executables.md), whatever other threads do, and at an exit too. Go's goroutines are read without symbols.
The tests are `a_goroutines_wait_for_a_mutex_must_end`, `a_wait_that_is_not_recognised_has_no_answer_if_it_lasts` and `drawn_deadlocks`, which failed before the fix.

**Found since:** BT3 to BT6.
