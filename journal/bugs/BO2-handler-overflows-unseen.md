# BO2. A signal handler can still overflow its stack by under 32 KiB and pass (what is left of H11)

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**Promise.** linux.md: "A thread overflows its stack where it would on Linux."

**How it showed.** A thread with 64 KiB raises a signal, whose handler goes 85,000 bytes deep. Linux ends it with SIGSEGV. 3 of 3 runs pass. The trigger is rare.

**Control.** The same descent outside the handler fails.

**Cause,** by reading. The handler is delivered inside the trap of the C library's call. `IS_IN_TRAP` is still set, so `stack_margin::take_fault` takes the node's frames for seedbed's.

The opposite also showed (2 of 2, no script): a handler with `SA_ONSTACK` and an alternate stack of 1 MiB that uses 200 KB passes on Linux, and "overflowed its stack" here, since `sigaltstack` is ignored. A search of the manual found no word of that.

**Fix.** A handler is the node's code wherever it is called from, so `stack_margin::out_of_trap` closes the margin for it. The opposite fault is [GH1](GH1-sigaltstack-is-ignored.md).

**Test.** `stacks::a_handler_overflows_the_stack_that_it_has_on_linux`, with signals that are raised in a trap and outside one. It failed without the fix. The first case now passes.
