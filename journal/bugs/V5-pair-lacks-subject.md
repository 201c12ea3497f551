# V5. A pair lacked the event that the failure is about

Status: fixed

**Found by** a tester of the pages.

**How it showed.** Its node had emitted it while handling a third node's datagram.

**Cause.** A pair leaves out what its nodes do for outsiders.

**Fix.** It keeps the subject if that is one of the two nodes'.

**Test.** The browser test "a pair has the failure's subject". It was not run against the old code.
