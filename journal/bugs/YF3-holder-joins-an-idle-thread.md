# YF3. A holder that waits for an idle thread to end fails `no-deadlock`

Status: open

**Found by** a tester of [the observing of holders](../lock-holders.md).

**How it showed.** Two threads wanted to join an idle one, whose handle was under a mutex. The node failed, though no wait led in a circle.

**Cause.** Waits were not followed through joins. They are now, and `idler-joined` in the canaries' `threads::deadlocks` passes.

**What is left** is a holder that waits at the end of `thread::scope`. The kernel does not know which threads belong to the scope, so the one that wants the lock may be among them.

**Test.** `idles` in `tests/open-bugs/hosting`.
