# DL3. A blocking `sendmmsg` sends only part of its batch

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** Behind a narrow uplink it returned 93 of 200 at once. Linux waits, and returns 200.

**Cause.** Every message but the first had `MSG_DONTWAIT`.

**Fix.** On a UDP socket the call keeps its place across waits. On other sockets only the first message waits, as before.

**Test.** `a_blocking_batch_waits_for_room`, which failed without the fix.
