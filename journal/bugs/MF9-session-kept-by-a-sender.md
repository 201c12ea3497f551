# MF9. A node with a small cache was blamed for a session that a bad peer had crowded out

Status: fixed

**How it showed.** `sessions-sound`, once in a whole night of the reference node: `network --seed 61109631`.

**Cause.** The check was at fault. Its model of the cache counted a session as used only when the node sent. A bad peer kept its own in use with an endless reply, which needs no answer.
So the cache was one place smaller than the model's, and the node rightly forgot another peer.

**Fix.** A datagram that arrives uses a place too.

**Test.** `so_does_a_peer_that_only_sends` fails without the fix.
