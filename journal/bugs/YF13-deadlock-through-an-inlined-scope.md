# YF13. A deadlock through `thread::scope` passed in an optimised build

Status: fixed

**Found by** the expected failure of [YF3](YF3-holder-joins-an-idle-thread.md), which passed under `seedbed run`.

**Cause.** A thread that waits at the end of a scope was told by the symbol of `scope`. Where that was inlined, the thread counted as idle, and so excused the lock that it held.

**Fix.** The line tables tell it too: the innermost frames, before any of the user's or a dependency's, include one in `scoped.rs`. YF3 therefore shows in optimised builds as well.

**Test.** `scope` in the canaries' `threads::deadlocks`. The same program passed under `seedbed run` before the fix.
