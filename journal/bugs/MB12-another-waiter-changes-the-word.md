# MB12. An executable's deadlock passes if a later waiter changes the lock's word

Status: fixed

**Found by** reading, by a model. Class: wrong pass.

**How it showed.** A thread of a Rust program writes an `RwLock` and then asks to read it, which fails `no-deadlock`. It passed once another thread asked to write.

**Cause.** A thread whose futex had changed was taken to be about to wake. The second waiter only sets a bit.

**Fix.** That rule is deleted. A lock that nobody holds gives a wait that is not recognised, which must end.

**Test.** `a_waiter_stays_one_when_others_change_the_word`, which failed before the fix.
