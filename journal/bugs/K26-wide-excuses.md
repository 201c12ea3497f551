# K26. Excuses were wider than their causes

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. A NAT or a swap excused three checks for the rest of the run, two excuses for stalls covered every pause, and
one for damage covered every loss.

**Cause.** Each was written for one false alarm, with what was at hand.

**Fix.** The blanket excuse is gone, and these take its place.

- A handshake is owed only from the address that was challenged.
- A request or handshake is not owed if it may be meant for an address's last owner, or if its answer would go to a new one.
- A record is owed a place only if it gives the address that it came from.

Stalls are told from pauses, and forgeries from losses. Removing the blanket showed one more cause: a challenge names no sender, so the
reference node can answer it for a request to the address's last owner.

**Test.** `a_node_that_was_once_behind_a_nat_is_still_judged`, `a_pause_does_not_excuse_an_early_end` and
`a_pause_does_not_excuse_a_lookup_but_a_stall_does`. `nats_may_come_and_go` and `addresses_may_change_hands` guard the other side. The test
of sessions now expects one loss to fail. They were not run against the old code.
