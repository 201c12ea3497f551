# YF3. A holder that waits for an idle thread to end fails `no-deadlock`

Status: fixed

**Found by** a tester of [the observing of holders](../lock-holders.md).

**How it showed.** Two threads wanted to join an idle one, whose handle was under a mutex. The node failed, though no wait led in a circle.

**Cause.** Waits were not followed through joins. They are now, and `idler-joined` in the canaries' `threads::deadlocks` passes.

That left a holder that waits at the end of `thread::scope`, whose threads were unknown.

**Fix.** When a thread starts, its closure shows which scope it keeps open. If the holder has several open, the attempt is executed again to see which was allocated last.

**Test.** `idler-in-scope`, `outer-scope` and `inner-scope` in the same file.
