# NC1. A graceful shutdown hides a task's endless loop

Status: limit

**Found by** a tester of [the new rules for loops](../busy-time-and-returns.md), a model. Class: wrong pass.

**How it showed.** A task reads a closed connection for 9 s without idling. At SIGTERM `run` returns, and the run passes. The time was that of the thread which exits, or of a worker that ends, and both were taken to have left their loops.

**Fix.** A signal or a command that finds the node busy may be what ends the loop. So all busy time up to then is the node's, and no thread's end excuses it. A loop that is under the bound at the exit still passes, as does one in a runtime that returns by its own timer and makes more calls than polls. Those are [HT1](HT1-wait-or-loop-at-an-exit.md).

**Test.** `hidden_loops::a_graceful_shutdown_hides_no_task_that_keeps_a_runtime_busy` in the canaries. It was not run without the fix. The tester's cases were run again.

No case: HT1's shows what is left. Counting the exiting thread's time always was rejected, since any job that makes 250,000 calls and exits would have no answer.
