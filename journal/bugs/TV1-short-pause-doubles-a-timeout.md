# TV1. A pause gives no `EINTR` if no input follows, so a node that dies of it on Linux passes. `SIGCONT`'s handler is late too (JL2)

Status: open

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that repeats `recv_from` on `Interrupted`, with a timeout of 10 s, timed out after 20 s. On Linux it does so 10 s after the resumption.

**Cause.** A resumption gives a node no turn, so the call failed when it was next woken, here by its own timeout. I had argued that this equals a pause which ended at that later moment. But that moment can lie
long after the calm, where no fault may be.

**Fix.** The kernel is told when the pause ended. After that instant a call fails only if its input is there, so repeating it costs no time. Any other goes on as if the thread had been stopped just before the call, which Linux allows.
So a script whose node has no input at or after the resumption sees no `EINTR`. A turn at the resumption would mend that, and [the design](../pauses-that-interrupt.md) says why there is none.

**Test.** `pauses::a_call_that_times_out_long_after_a_pause_is_not_interrupted` in the canaries, and its opposite for a datagram. They were not run without the fix; the first is the tester's case.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

Wrong pass. Trigger: ordinary fault. Script: `pause-without-eintr.sh`.

- **Promise.** linux.md: after a pause, "a call on a socket with a timeout" fails with `EINTR`.
- **Steps and result.** A node that panics on `EINTR` is paused in such a call. 20 of 20 pass.
- **Control.** The same function panics on Linux.
- **Cause.** A resumption gives no turn.

- **Fix tried, or shown impossible:** Possible: a turn at the resumption was refused
- **Left to try:** Give that turn only to a node in such a call
