# TM1. A bounded `spin_loop` took seconds, since K53's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A back-off of 16,384 rounds took 5.5 s of virtual time, and a worker that spins 30,000 rounds before it parks failed
`no-escape`.

**Cause.** After 1,000 rounds the instruction was taken for one that waits, for good, and each round was then charged as a hundred polls. I
had assumed that no bounded loop is that long.

**Fix.** Rounds are now told apart by the thread's registers and the top of its stack. A loop that returns to an earlier state can only be
waiting, and is suspended at once. Any other is suspended once in 1,000 rounds, for about as long as those take on Linux. Charging every
loop so would have been simpler, but a wait of 300 ms would then take ten million traps. A loop whose only counter lies on the heap still
looks like a wait, and is charged too much.

**Test.** `busy_loops::a_spin_takes_as_long_as_it_would_on_linux`, with `delay`. It was not run without the fix; the tester's case showed
the bug.
