# JI5. A gate for one member of a home keeps faults from another's hole punch

Status: fixed

**Found by** a tester. A bug that needs a copy of a datagram for bob failed 214 of 500 runs, and none once a gate dropped what was for ada.

**Cause.** While some member's gate could catch a datagram, no strategy could drop, copy, damage or forge it. Nothing made up for that if no gate did.

**Fix.** The strategy decides as usual. A loss, damage or forgery takes effect at the handover, unless a gate then catches the datagram. In that case the strategy's copy is dropped too. A search tries none of them, and is not complete.

**Test.** `another_members_gate_saves_no_datagram_from_the_strategy` and `a_loss_that_waits_for_another_members_gate_is_a_gap`.
