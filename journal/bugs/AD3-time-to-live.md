# AD3. A datagram with a time to live of 1 crosses routers and NATs

Status: fixed

**Found by** a tester with public bug reports, a model.

**How it showed.** A home's member left its time to live at 1, and was heard in 20 of 20 runs. On Linux it is not.

**Cause.** The value did not leave the kernel.

**Fix.** Datagrams and segments carry it, and eight routers lie between any two links. The first is the sender's NAT, so a hole puncher's low value makes a mapping and reaches nobody. Refusing low values would have left such nodes no way to pass. The routers send no news of an expiry.

**Test.** `a_low_time_to_live_opens_a_nat_and_reaches_nobody`.
