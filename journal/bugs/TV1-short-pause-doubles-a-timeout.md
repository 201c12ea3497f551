# TV1. A pause of 1 ms doubled a socket's timeout, since K54's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that repeats `recv_from` on `Interrupted`, with a timeout of 10 s, timed out after 20 s. On Linux it does so 10 s after the resumption.

**Cause.** A resumption gives a node no turn, so the call failed when it was next woken, here by its own timeout. I had argued that this equals a pause which ended at that later moment. But that moment can lie
long after the calm, where no fault may be.

**Fix.** The kernel is told when the pause ended. After that instant a call fails only if its input is there, so repeating it costs no time. Any other goes on as if the thread had been stopped just before the call, which Linux allows.
So a script whose node has no input at or after the resumption sees no `EINTR`. A turn at the resumption would mend that, and [the design](../pauses-that-interrupt.md) says why there is none.

**Test.** `pauses::a_call_that_times_out_long_after_a_pause_is_not_interrupted` in the canaries, and its opposite for a datagram. They were not run without the fix; the first is the tester's case.
