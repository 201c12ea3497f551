# TM2. A worker that polls around `spin_loop` still never ended

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** It was `inconclusive` once it had handled two jobs in a row.

**Cause.** An instruction was put back as soon as a call came between two of its traps. My argument, that a loop which ends by itself never
waits, is false for a loop that makes a call in only some rounds.

**Fix.** An instruction is put back only if its thread goes from several rounds straight to a yield or a futex wait, and has never been seen
to wait there. That is what locks and channels do. Other bounded loops now pay for a trap in every round.

**Test.** `busy_loops::a_spin_takes_as_long_as_it_would_on_linux`, with `jobs`. It was not run without the fix.
