# FX1. A Rust node's loop that reads the cycle counter lets no other thread run

Status: fixed

It is what is left of [AL8](AL8-cycle-counter.md), whose tester, a model, read it. Class: wrong failure.

**How it shows.** A thread waits ten million cycles for another to set a flag, and times out. On Linux it sees the flag.

**Cause.** The handler of the trap runs on a stack that all nodes share, so it cannot suspend the thread. Only the node's clocks run ahead.

**Fix.** When the thread is due for a pause, the instruction is made illegal for one execution, and the handler of that signal waits.

**Test.** `processor::other_threads_run_while_one_watches_the_cycle_counter`, in the canaries. The same node failed before the fix, as the bug's case.
