# MB2. A correct node fails `no-deadlock` if it sends a guard of `parking_lot` 0.13 to another thread

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: wrong failure.

**Cause.** seedbed asked its own `parking_lot` 0.12 whether guards can move. Another release is another crate, with features of its own.

**Fix.** A guard counts as one that stays only if the line tables show that the wait is in 0.12 or 0.13, and seedbed's copy of that release says so. Any other may have moved, which makes the run inconclusive.

**Test.** `a_guard_that_may_have_been_sent_to_an_idle_thread_leaves_the_run_undecided`, which failed before the fix.
