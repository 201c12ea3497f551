# MD4. `resume` returns before a node has read its backlog, if the last datagram of that is lost

Status: fixed

**Found by** the test of [HK2](HK2-full-socket-is-blamed.md). Class: wrong failure.

**Promise.** A resumed node has handled everything that waited by the time that `resume` returns.

**Cause.** Its threads are held until the last datagram is in its sockets. One that no socket takes starts no turn, so they ran only at a timer, after the scenario's next lines.
The turn that ends a pause made up for that only if the node had halted.

**Fix.** It does so whenever the node's latest turn was held.

**Test.** HK2's, which failed for this before the fix.
