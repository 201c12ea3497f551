# K53. A spin with no call is `inconclusive`, as in fjall. So is TO5's busy poller

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A thread that spins on an atomic until another sets it was `inconclusive`, unless its package was in `preempt-in`. So was
a spin lock whose holder was stalled.

**Cause.** A thread loses the processor only at a point, and such a loop had none.

**Fix.** Loops around `spin_loop` are fixed, which is how spin locks and back-offs are written. The server makes each `pause` instruction
trap. A thread that executes 1,000 without a call then waits as a busy runtime does, so a spin that nothing ends fails after 10 s, and does
not pass.

Trapping was put off once because every lock and channel pauses a hundred times before it waits. The way out is that only one thread runs at
a time: a loop that ends by itself cannot be one that waits for another thread, so its instruction is put back at the next trap. A node pays
for one round of each such loop in an attempt. A build with points at every block puts all of them back, and keeps its own rule. My first
form took a node's main thread for a second one, and turned a plain endless loop from `inconclusive` into a failure.

That argument had two holes, which [TM1](TM1-bounded-spin-takes-seconds.md) and [TM2](TM2-polling-worker-spins.md) mend.

A loop with no `pause` stays open, and fjall's is one. A timer would stop it at a place that differs between executions. That would be
harmless if every round left the same state, but fjall's moves a job through a queue, and proving such a cycle means comparing all of memory
at each step. The processor's counter of instructions would do, but most virtual machines withhold it. The run is never a pass, and
`preempt-in` mends it.

The timer was then tried, in a small C program outside seedbed. After 10 ms of processor time it steps through the thread, and if the registers come round again it stops at the loop's lowest address. Each
loop was executed 20 times, at two levels of optimisation.

| Loop | Result |
| --- | --- |
| It only reads a flag | Stopped in the same state all 40 times |
| It counts in a register | No cycle, all 40 times, so it would still hang |
| It counts in memory | Optimised, it was taken for a cycle and stopped with 20 different counts. Unoptimised, that happened in 4 |

So the timer would mend only the first, and without following every store it would make the third's hash depend on the machine's speed, which is worse than no answer. It would also put an asynchronous signal into every
attempt. It was not built into seedbed.

**Test.** `busy_loops::a_thread_that_spins_lets_the_others_run` and `busy_loops::a_spin_that_nothing_ends_fails` in the canaries. The same
loop was an expected failure before the fix. The loop with no `pause` is in `tests/open-bugs`.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

- **Class:** No answer
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** A timer was tried
- **Left to try:** Retry with points at every block
- **Evidence:** Read

There was no time to try that for 0.5.0.
