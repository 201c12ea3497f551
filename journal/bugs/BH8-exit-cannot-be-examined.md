# BH8. A correct node with a `DashMap` is inconclusive if it exits under `preempt`, since the search for deadlocks panics

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `linux.md`: "A node is examined ... when it is stopped, exits or panics", and the check knows the locks of `dashmap` and `parking_lot`.

**How it showed.** Three readers and two writers share a key, and the node exits at a command. 4 of 80 runs are inconclusive in all three tries: "ada could not be examined for a deadlock: unsafe precondition(s) violated: ptr::copy_nonoverlapping requires that both pointer arguments are aligned and non-null". A return of `main` does the same. With seven nodes, some attempts died of SIGABRT, "thread panicked while processing panic", and a `parking_lot::RwLock` with `try_write_for` showed it in 1 of 20 runs. Those runs of seven nodes pass under 0.4.0.

**Control.** 80 runs pass with only the stalls, and 80 with only the exit.

**Cause.** By reading, and not confirmed by a backtrace: `hosted/holders.rs`, `Lock::parked_on`. Where the lock's waiter bits are already clear, it searches on, takes zeros for a note, and calls `probe::read(0)`. With the simulator's assertions on, that panics before the probe can catch a fault.

Class: wrong failure (inconclusive on every try). It takes `preempt` and an exit.

**Fix.** A note with no address is passed over.

**Test.** `a_node_may_exit_while_a_stalled_thread_hands_a_lock_on` in the canaries is the tester's case. It needs a build with assertions to fail, and was not run without the fix.
