# TV1. A pause gives no `EINTR` if no input follows, so a node that dies of it on Linux passes. `SIGCONT`'s handler is late too (JL2)

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that repeats `recv_from` on `Interrupted`, with a timeout of 10 s, timed out after 20 s. On Linux it does so 10 s after the resumption.

**Cause.** A resumption gives a node no turn, so the call failed when it was next woken, here by its own timeout. I had argued that this equals a pause which ended at that later moment. But that moment can lie
long after the calm, where no fault may be.

**The first fix** let a call fail after the resumption only if its input was there. A reader of the journal then showed, in 0.4.0, that a node which panics on `EINTR` passed 20 of 20 runs, and died on Linux.

**Fix.** A node with a `main` gets [a turn at the resumption](../pauses-that-interrupt.md), so its calls fail and its handler runs then. The rule about later input is gone. A seed whose run pauses such a node can now give another run.

**Test.** `pauses::a_call_is_interrupted_at_the_resumption_though_no_input_comes`, in the canaries. It failed before the fix. The tester's case was run again, and passes.
