# X2. A classifier that read the clock or printed froze its node

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** A quinn node whose classifier called `Instant::now` failed `no-deadlock`. With a second thread it just stopped sending,
and a broken server passed.

**Cause.** One call can queue several datagrams. Any call inside the classifier found the rest of the queue, and took the classifier's lock
again.

**Fix.** The call that made the traffic takes all of it before the classifier runs. A flag that stops only nested calls would not have been
enough: while the classifier waits for a lock, another thread's call would find the queue, and could wait for the classifier while it holds
that lock. A classifier that itself uses a socket froze in the same way, and is now refused by name. It costs nothing.

**Test.** `classifiers::` in the canaries, with `sendmmsg`. Its first form failed before the fix, but for a wrong reason: it sent to an
address of the node's own loopback. The tester's case is the evidence for the old code.
