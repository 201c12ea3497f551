# NC2. Endless loops in a living node pass

Status: fixed

**Found by** a tester of [the new rules for loops](../busy-time-and-returns.md), a model. Class: wrong pass.

**How it showed.** A supervisor restarts a worker with no pause, and another thread holds the worker's lock now and then. The bound summed the time of living threads that had not slept, so the workers' time vanished. A lock that was held for 11 s hid a loop too.

**Fix.** A stopped node is judged by whether its work ends when nothing interrupts it, whichever threads do that work. A thread is waited for 12 s.

**Test.** `hidden_loops::a_loop_is_found_whichever_thread_makes_its_calls` in the canaries. It was not run without the fix. The tester's cases were run again.
