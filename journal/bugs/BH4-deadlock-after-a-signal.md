# BH4. A deadlock of two locks passes if one thread is taking its lock back after a condition, with the C library or `parking_lot`

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `real-code.md`: "A node fails `no-deadlock` when some of its threads wait for each other's locks or ends", and "It knows the locks of the standard library, `parking_lot`, `dashmap` and the C library".

**How it showed.** A thread holds an outer lock and waits on a condition. Another takes the inner lock, signals, and wants the outer one. The first has been signalled, and now waits only for the inner lock. No other thread exists. 5 of 5 runs of 30 s pass with pthreads, and 5 of 5 with `parking_lot`. A `pthread_once` that calls itself passes too, though the check knows Rust's `Once`.
`limits.md` excuses "a deadlock through a channel or a condition", but no signal is missing here, and `std`'s is found. Release 0.4.0 passes the first two as well.

**Control.** The same code with `std`'s `Mutex` and `Condvar` fails `no-deadlock`.

**Cause.** By reading: `hosted/waits.rs`, `meaning_of_futex`, knows a lock by the names on the stack. glibc relocks inside `pthread_cond_wait`, and `parking_lot` moves the waiter to the mutex's queue without waking it, so both count as `Idle`. `pthread_once` is not in the list.

Class: wrong pass. It takes such a deadlock, with no fault.

**Fix.** Within the C library's conditions, only the mutex makes a plain wait for the value 2. The function in which `pthread_once` waits is learnt by calling it once. A waiter of `parking_lot` wants a lock if it was seen
to be moved to that lock's queue, which costs a second execution of the attempt.

**Test.** Three more programs of `threads_that_wait_for_each_other_fail_where_they_wait` in the canaries, which failed at the first of them before the fix, three idlers that look like them, and `a_timeout_frees_no_thread_that_has_been_signalled`. The tester's case is right now.
