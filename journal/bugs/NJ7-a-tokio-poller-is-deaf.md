# NJ7. A tokio task that polls its socket is inconclusive if its runtime has several workers

Status: open

**Found by** a tester of [PL1](PL1-busy-nodes-hide-every-loop.md)'s fix, a model. Class: no answer. It was in no release.

**Cause.** `try_recv` makes no call until tokio has seen the socket ready, and an idle worker does the polling. So the busy worker only reads the clock.

**Fix.** A stopped node whose thread has not listened for a second has its sockets seem readable, as Linux may do too. The task then asks, and is told to try again.

**What is left.** Nothing runs after an exit. So such a node is inconclusive if it exits after 10 s without input. `set_busy_bound` with a whole second lets it pass.

**Test.** The job `polls-in-a-task` of `a_node_that_is_declared_busy_must_still_listen_with_each_thread`. It was not run without the fix, but it is the tester's case.

No case: what is left follows from the rule, and was not run.

**Left to try.** Let sockets seem readable before the exit too.
