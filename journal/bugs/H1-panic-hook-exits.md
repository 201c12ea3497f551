# H1. A panic passed if the node's own hook exited or waited

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node kept the seal's hook from `take_hook`, and its own hook called `exit(1)` or parked. In a scenario that allows
exits, 5 of 5 runs passed.

**Cause.** Such a panic was caught only as it began to unwind, or at a refusal. An allowed exit and a wait are neither.

**Fix.** `end_process` grants no exit to a thread that is panicking, and `suspend` lets none wait. Both go through `refuse`, which already
turned that state into `no-panic`.

The check in `suspend` alone would have made a new bug. A panic allocates before it calls any hook, an allocation is a point, and a stall
there would have been reported as "its own panic hook then waited", under another id. So no point counts in a thread that has begun to
panic. That also stops a crash during such a stall from hiding the panic. The cost is one load at each wait.

**Test.** `panics::a_caught_panic_in_a_task_fails_at_its_line_under_any_hook` in the canaries now allows exits, and has the two hooks. It
failed before the fix.
