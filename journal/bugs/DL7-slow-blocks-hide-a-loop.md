# DL7. A cost for each block hides a busy loop

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A thread watches the clock for a minute, on a processor that takes a microsecond for each block. It passed `no-runaway`.

**Cause.** Each stall for work reset the count of calls and of yields, as if the node had been idle.

**Fix.** Work on blocks between two calls keeps both counts, and is part of the stretch after the first 10,000 calls. Reading an input starts afresh. An exit has no answer if another thread has computed for 500 ms without a wait or an input. See [the decision](../loops-under-faults.md).

**Test.** `slow_blocks_hide_no_busy_wait`, `slow_blocks_hide_no_loop_without_calls` and the table's column for slow blocks, which failed without the fix. `a_long_job_without_calls_is_no_runaway` guards the other side.

**Cost.** Runs with slow blocks can have other hashes. A job that makes over 10,000 calls, and is slowed to 10 s with no wait or input, fails `no-runaway`.
