# TO5. A polling worker never ended if an early job waited for a lock

Status: fixed

**Found by** a second tester of the fixes to hosting.

**How it showed.** It was `inconclusive` if two jobs waited at its start, and the second blocked or yielded.

**Cause.** [TM2](TM2-polling-worker-spins.md)'s fix put back every `pause` that had run since the last call, and the worker's own was among
them.

**Fix.** Only an instruction that itself ran 32 times before the wait is put back. A worker that handles that many jobs with no call, and
then blocks, all before it has ever been idle, still hangs, as in [K53](K53-spin-without-a-call.md).

**Test.** `busy_loops::a_spin_takes_as_long_as_it_would_on_linux`, with `yield`. It was not run without the fix.
