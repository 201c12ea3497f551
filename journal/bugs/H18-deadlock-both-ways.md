# H18. `no-deadlock` failed idle nodes, and missed a deadlock after a signal

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A pool that shared a `parking_lot` lock from two places failed, and so did a reader and a writer behind a held `RwLock`.
A deadlock that a signal led to passed.

**Cause.** A `parking_lot` lock was told by its waiter's backtrace, and an `RwLock` by either of its two futexes, so one lock counted as
two. A node was examined only the first time that it was stuck.

**Fix.** Each lock is told by its address. `parking_lot` keeps that beside the waiter's futex, in a private structure, so the tests have
both a pool and crossed locks to notice a change of layout. Telling locks by the innermost line of the waiter was rejected, since two lines
can want one lock. A stuck node is examined after every turn in which a thread ran.

**Test.** In `threads::deadlocks`: `main-in-pool`, `gate`, `parking-beside-an-idler` and
`a_node_that_idled_for_good_can_deadlock_after_a_signal`.
