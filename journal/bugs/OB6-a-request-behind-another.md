# OB6. A lookup was blamed for a dead node, if its request waited behind another

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** ChainSafe's library queues requests by peer, and fails them all at one timeout. `lookup-finds-closest` said that it had left that peer out.

**Cause.** Only a request that waits for a session was excused.

**Fix.** A peer that the lookup knows counts as asked in vain if another request to it can have timed out meanwhile. A node that reports `RequestMade` has that excuse only while it has such a request unsent.

**Test.** `a_lookups_request_may_fail_unsent_behind_another_to_that_peer` fails without the fix, and has three cases that must still fail. The tester's script with that library was not run again.
