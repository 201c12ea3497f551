# DH3. A full send buffer was blamed on the node

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** Behind a narrow uplink, the crate waited for room in its socket, and failed `delivery-handled` in 16 of 16 seeds.

**Cause.** Only a datagram in the link's queue was an excuse. One that cannot yet be sent is in none.

**Fix.** The kernel reports until when a UDP socket is not writable, and for that time the node counts as one whose sends fail. That is from half full, and not from full, since a node that polls before it sends stops there. Working it out from the queue was rejected: the kit does not know a socket's `SO_SNDBUF`.

**Test.** `a_node_may_wait_for_room_in_its_socket` fails without the fix.
