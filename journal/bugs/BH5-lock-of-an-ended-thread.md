# BH5. A lock that an ended thread has left locked passes if another thread has started since, or if the node may stay busy

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `real-code.md`: "A node fails `no-deadlock` when some of its threads wait for each other's locks or ends", and "It knows the locks of the standard library, `parking_lot`, `dashmap` and the C library". `stuck-nodes.md`: `allow_busy_nodes` "hides no deadlock".

**How it showed.** A thread returns without `pthread_mutex_unlock`, and `main` then waits for that lock for ever. If a ticker was started after that thread had ended, 5 of 5 runs pass. So do 5 of 5 beside a thread that polls a socket under `allow_busy_nodes`.

**Control.** If the same ticker is started before that thread, the run fails `no-deadlock`.

**Cause.** By reading: `hosted/holders.rs` keeps `History::shares` by `ThreadId`, which is reused, so the ticker becomes an idle holder. And in `waits.rs`, `is_deadlock_beside_idlers` excuses a lock with no holder while `is_in_mid_step`, which a polling node always is.

Class: wrong pass. It takes a leaked lock, in a node that starts threads as it goes or is never idle.

**Fix.** What a thread holds when it ends passes to a holder that stands for all ended threads. A mutex with that holder is not excused by a thread in mid-step.

**Test.** `a_lock_that_an_ended_thread_holds_is_a_deadlock` in the canaries. It was not run without the fix; the tester's case showed the bug.
