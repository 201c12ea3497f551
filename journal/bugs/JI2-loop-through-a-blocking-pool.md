# JI2. An endless loop around `spawn_blocking` passes

Status: fixed

**Found by** a tester. It came with the fix of [RE3](RE3-busy-threads-take-turns.md).

**Cause.** The timer that ends each pause wakes every thread in `epoll_wait`. The runtime's thread took that for an input, and passed its new start to the pool's. A real tick or datagram would have done the same.

**Fix.** Once another thread has woken it, a thread's own timeouts and inputs no longer restart its loop, until the node is idle. A sleep or a sync still does.

A loop of several threads still passes if a thread that sleeps keeps waking one of them. And threads that wake each other fail, as in 0.3.0, if they keep their node busy for 10 s and wait only with timeouts.

**Test.** `busy_loops::threads_that_only_wake_each_other_are_in_an_endless_loop` in the canaries.
