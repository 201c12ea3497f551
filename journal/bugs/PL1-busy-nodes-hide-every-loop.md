# PL1. `allow_busy_nodes` hides every loop

Status: open

**Found by** a second reader of the tests, a model. Class: wrong pass. It was a regression of [the new rules for loops](../busy-time-and-returns.md), and was in no release.

**How it showed.** A node polls its socket in one thread, and is declared busy for that. Another of its threads hangs in a loop that reads the clock. 0.5.0 failed it, and the new rules passed it.

**Cause.** The declaration lifted every bound, though all that it says is that the node polls.

**Fix.** When such a node stops, each thread that is busy must wait, yield or look for input within 10 s. Otherwise the run is inconclusive. It does not fail, since a worker may spin on a queue by design.
`set_busy_bound` with a whole second declares that. A loop that polls, yields or waits for another thread in each round, looks like the declared work, and the manual's limits say so. A stall or slow blocks do not count as listening.

**Test.** `busy_loops::a_node_that_is_declared_busy_must_still_listen_with_each_thread` in the canaries. It was not run without the fix, but `a_bound_of_a_second_lets_a_busy_node_spin` shows one of its loops passing under the old rule.

**Left to try.** Declare it for one thread, and not for whole nodes.
