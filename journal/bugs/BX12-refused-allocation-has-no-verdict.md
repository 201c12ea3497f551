# BX12. A node that aborts because it trusts a huge length is `inconclusive` for want of memory, and never a failure

Status: fixed

**Found by** a tester of hosting, a model. Class: wrong failure.

**Promise.** linux.md: "One allocation of over 12 GiB fails". real-code.md: "A node fails `no-escape` if it ... aborts". Every failure ships a shrunk artifact.

**How it showed.** `Vec::with_capacity(1 << 40)`, the usual result of a damaged length, aborts the node in every attempt. The run is `inconclusive` with "needed more than 2048 MiB of memory", although it held almost none, and no limit can help. There is no group, no site and no shrunk schedule, and the bug cannot be kept or listed. With `preempt`, the same abort was `no-escape` in 2 seeds of 6.

**Control.** A length of 2^63 panics, and fails `no-panic`.

**Cause.** H21's fix chose this on purpose, since "four tests of the command expect the memory limit". Neither the manual nor the known issues say so. The refusal is the model's, and the same on every machine.

**Fix.** The special case is deleted. The abort fails `no-escape` like any other, and the message says that an allocation had failed. The command's tests of the memory limit now ask for 8 GiB, which the model grants and the limit does not.

**Test.** `last_acts::an_abort_for_an_allocation_that_no_limit_would_allow_is_a_failure` in the canaries, which failed without the fix. The tester's case is right now.
