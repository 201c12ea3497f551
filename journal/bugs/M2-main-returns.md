# M2. A node whose `main` had given up went on answering

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A `BlockingNode` started a thread that answers, found no key file and returned. 5 of 5 runs passed. On Linux the process
would have ended.

**Cause.** A return ended only the main thread or task, and the manual said so.

**Fix.** Where the scenario allows an exit, a return is one, with status 0. It takes effect at the end of the turn, so threads that can run
at that instant still do, as they may on Linux. Elsewhere the node stays up, and fails `no-escape` once anything that it left behind has an
effect in a later turn.

Failing every return at once was rejected, since a node that does one job and returns is correct, and most small tests have one. Ending the
threads in silence was rejected, since a node that follows the old manual would then pass every `never`.

The first form broke the adapters that call a blocking `main` from a `TokioNode`, on a thread of its own, as the `discv5` example does. So a
`run` that starts a thread and returns with no socket open hands its role to that thread, whose return then counts.

Nodes that only spawn tasks and return must now wait at their end, as two canaries do. A node that gives up and leaves nothing running is
still only silent: a wait for it fails, and says that its `main` has returned.

[TD1](TD1-pool-thread-as-main.md) has since removed the hand-over.

**Test.** `returns::` in the canaries. Its first three tests failed before the fix.
