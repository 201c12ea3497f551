# ER6. A steady flood of new connections with no key can still keep clients out

Status: fixed

**Found by** a second reader of the fixes, a model. It was only read.

**How it showed.** Behind 600 silent connections from one address, with two places for handshakes, a caller from another gave up after 10 s.

**Cause.** Callers waited in the system's queue in order of arrival, and each that came before kept a place for 50 ms or a second.

**Fix.** Once callers have kept losing their places for 2 s, the queue is emptied as it fills. A caller takes a place from the address that has most, and one from
that address is hung up on unless a place is overdue. Doing so at once was not chosen, since a fleet behind one NAT would then push itself out. It costs such a fleet
a retry if its handshakes crowd each other for that long. A flood that shares the caller's address is [FF3](FF3-flood-from-the-callers-address.md).

**Test.** `a_flood_from_one_address_keeps_no_other_out`. It was written with the fix, and seen to fail with that switched off.
