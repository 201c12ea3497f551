# TM5. Two more correct busy loops failed

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that began to spin while the run waited for another was convicted at once. And eight threads that spun for 1.5 s
failed as an endless loop.

**Cause.** The suspects were listed after the wait, and the nodes to wait for before it. The 10 s were the sum of all threads' pauses, which
overlap.

**Fix.** Both lists are made before the wait, and overlapping pauses count once.

**Test.** `busy_loops::a_loop_that_begins_to_spin_after_the_end_is_not_blamed`, and `a_spin_takes_as_long_as_it_would_on_linux` with
`crowd`. They were not run without the fix.
