# BD9. A tapped node that handles datagrams 2 ms late is blamed if its request times out in those 2 ms

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). `command_deadline` is the longest that a node takes "to act on a datagram that has arrived", and is 1 s here.

**How it showed.** The tapped reference node, with a 2 ms queue for what it receives, fails the stock scenario at seed 36, the first of 37: "a whole reply arrived and was ignored". In the shrunk run the reply arrives 1.3 ms before the request's last timer, which ends it on time. The seed failed again in a second build.

**Control.** Without the queue, 64 of 64 pass.

**Cause.** On `RequestOver`, `DeliveryHandled::see` in `checks/delivery_handled.rs` lets a timer overtake a reply only if `has_just_read`. `lacks_records` gives a node that `may_lag` its `command_deadline` for a part, but a whole reply gets no such time.

**Fix.** A timer may overtake a whole reply within `command_deadline`, if the node may lag and did not pay its last debt as the datagram arrived. A tapped node that acts at once is held to that, as before.

**Test.** `a_timer_may_overtake_a_reply_in_a_node_that_acts_late`.

Class: wrong failure. It takes a reply that arrives just before its request's deadline.
