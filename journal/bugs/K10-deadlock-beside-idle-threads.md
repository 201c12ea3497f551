# K10. A deadlock passed when other threads were idle

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** Two threads held each other's locks. With two more that waited on empty channels, 5 of 5 runs passed.

**Cause.** A lock does not name its holder, so each idle thread was assumed to hold one wanted lock.

**Fix.** An idle thread counts only if it could release a wanted lock: its frames point into the heap block or the static that contains the
lock, or the code of one of its frames names that static. A thread that runs an async runtime always counts, since its tasks keep guards on
the heap.

The stack alone is not enough, because the compiler folds a static's address into the code that unlocks it. Unwinding the idle threads in a
fork, to see which locks come free, was rejected: their waits are compiled as calls that cannot unwind.

That guess missed a deadlock if an idle thread merely referred to the lock, and failed a correct node whose guard was in a box. It has been replaced: the holder is now [observed](../lock-holders.md).

**Test.** `statics-beside-idlers` and `boxed-beside-idlers` in `threads::deadlocks`. `gate` is the control, with a static lock.
