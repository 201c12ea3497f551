# NC1. A graceful shutdown hides a task's endless loop

Status: fixed

**Found by** a tester of [the new rules for loops](../busy-time-and-returns.md), a model. Class: wrong pass.

**How it showed.** A task reads a closed connection for 9 s without idling. `run` returns at SIGTERM, or by a timer of its own, and the run passes.

**Cause.** The time was that of the thread which exits, or of a worker that ends, and both were taken to have left their loops.

**Fix.** A signal or a command that finds the node busy makes all busy time up to then the node's. In a node that uses `epoll`, no thread's end excuses its calls, since they may be a task's.
A loop that is under the bound at the exit is [HT1](HT1-wait-or-loop-at-an-exit.md).

**Test.** `a_graceful_shutdown_hides_no_task_that_keeps_a_runtime_busy`, and `a_runtime_that_returns_by_its_own_timer_hides_no_task`, which failed without the second part.

**Cost.** Such a node has no answer if it makes 250,000 calls without a break just before it exits, until `set_busy_bound` allows that.
