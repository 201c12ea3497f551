# BI7. A node that is paused just before a write sends no keepalives, so its NAT drops a sound connection

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** order.md: the effects after the point of a pause "have not happened yet". network.md: keepalive is "As its options say". P419.

**How it showed.** Ada has a keepalive of 5 s, set a second earlier, behind a NAT with a timeout of 30 s. She emits an event and then writes. She is paused at the event for 60 s.
No probe leaves, the mapping ends, and Bob never gets the bytes, in 10 of 10 seeds.

**Control.** Paused between turns for as long, she passes 10 of 10.

**Cause,** by reading. `Stack::write` stages the segment, but `send_bytes` has already raised `Connection::sent`. `next_keepalive` (`streams/timers.rs`) needs `acknowledged == sent`. This is what AJ11's fix left, like BI2, and is not EN1.

**Fix.** A connection counts the bytes of its staged segments, and is idle if all others are acknowledged.

**Test.** `tcp::turns::keepalives_go_on_before_a_write` in the canaries, which failed before the fix. The tester's case is right now.
