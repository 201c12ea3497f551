# SN2. A bad peer's invented ids were counted only at its former address

Status: fixed

**How it showed.** The correct reference node failed `sessions-sound`, "a working session was lost", in 3 of 2,759 runs with roaming: seeds 78200015, 78200639 and 78202783 of [this sweep](../weak-machines-on-0.6.0.md#the-reference-node).

**Cause.** The check was at fault. A small cache may forget a session once other ids have filled it, and the kit counts the ids that can be behind each address. It put an invented id at the addresses that its inventor had then. A bad peer that had roamed since shook hands under all its ids from a new address, which the kit took for one session.

**Fix.** An invented id counts at its record's addresses, and at each address from which a datagram of its inventor has arrived. That covers a NAT's addresses too.

**Test.** `so_does_each_invented_id_wherever_its_inventor_sends_from`.
