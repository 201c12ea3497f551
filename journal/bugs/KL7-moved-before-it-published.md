# KL7. A node was blamed for not storing a peer whose old record the kit had invented

Status: fixed

**Found by** one of five nights of the `discv5` crate on fresh seeds, where it was left untraced.

**How it showed.** Seed 793002029 failed with "a peer was not stored after a handshake". The peer had crashed in the first millisecond of
its first boot, and come back at another address.

**Cause.** The scenario hands out a node's first record before the node has made it. This peer had saved nothing, so it rightly published
number 1 again, at its new address. The blamed node had the kit's number 1 in a lookup, so the handshake left the record out, and the
address did not match. The rule excused that for a peer that had lost its disk, but not for one that had never had the record.

**Fix.** A node that first publishes at another address than its declared one counts as having forgotten a record. Its first address is now
the declared one, so a move before its first boot counts too. The other rules about records compare sequence numbers, which are equal here,
and demand nothing. A peer that published before it moved is still no excuse.

**Test.** `a_peer_that_moved_before_it_published_cannot_outbid_its_first_record`.
