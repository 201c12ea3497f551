# JI2. An endless loop of several threads passed if a timer or a sleeper kept waking one

Status: fixed

**Found by** a tester. It came with the fix of [RE3](RE3-busy-threads-take-turns.md).

**How it showed.** A loop around `spawn_blocking` passed. So did two threads that woke each other for 30 s, while a third took one of their locks ten times a second.

**Cause.** A thread that is woken by a timer, or by a thread that has slept, starts a new loop. That guess also acquitted the node.

**Fix.** Once another thread has woken it, a thread's own timeouts and inputs no longer restart its loop, until the node is idle. And the guess [no longer acquits](../stuck-nodes.md): the node must go idle, with no thread that only waits for a lock between stretches of work.

**Test.** `busy_loops::threads_that_only_wake_each_other_are_in_an_endless_loop`, and `a_node_that_never_idles_never_passes` in `stuck_nodes.rs` of the canaries, which generates nodes and crosses them with stalls and ways of stopping. It failed before the fix.
