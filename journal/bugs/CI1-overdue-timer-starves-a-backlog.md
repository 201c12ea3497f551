# CI1. A resumed node with a sleeping thread failed `no-runaway`

Status: fixed

**Found by** the Kademlia example, in the first run of CI after [TA3's fix](TA3-overdue-timers.md).

**How it showed.** Seed 0 failed: after a pause, 250,000 timers fired at one instant.

**Cause.** TA3's fix put any overdue timer among the inputs that waited, if its node was catching up. No thread of a hosted node runs until
its whole backlog is in, so its kernel set the same overdue timer again, ahead of the next datagram. A runtime's own wait does not do this,
since a timer always ends it. So only libp2p's timer thread showed it. The first guess, a loop in quinn's pacing while the clock stands
still, was wrong.

**Fix.** Only a timer of the turn that the pause split takes such a place. Any other comes after the backlog, as before.

**Test.** `a_sleep_that_ends_in_a_pause_holds_up_no_later_datagram` in the canaries, and the example with its seeds unchanged.
