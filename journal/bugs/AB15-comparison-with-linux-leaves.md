# AB15. The comparison with Linux leaves out a few corners in which it differs

Status: limit

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

The journal listed nine corners that the steps avoided, and a difference with a backlog of 0 that was never explained.

**Fixed.** An edge-triggered `EPOLLOUT` comes again after each UDP send, and the steps no longer avoid that. Five subjects failed without the fix, and the first case now passes. It costs a runtime one more poll in each turn with a send.
Backlogs of 0 to 2 are now drawn among the other steps between hosts, in `tcp_with_small_backlogs_answers_as_linux_does`. The old difference did not come back, which fits its likely cause, the SYN cookies that the model then lacked.

A connected socket now needs `SO_BROADCAST` only when it looks for its route. A first form never looked again, and with steps that change the option after `connect`, seed 1292 showed that a failed `connect` drops the route.
The test is `a_connected_socket_needs_so_broadcast_only_when_it_looks_for_a_route`, which was not run without the fix.

**What cannot be compared.** Linux picks among sockets with `SO_REUSEPORT` by a secret hash, and what a packet takes of a receive buffer depends on the driver.

**Fixed later.** The model keeps the note that Linux makes of `SO_REUSEADDR` at each `bind` and `listen`, and the steps now change that option on bound TCP sockets.
Three corners make a run inconclusive, by name: a broadcast on a connected socket that has cleared `SO_BROADCAST`, a send from 0.0.0.0 by a node without IPv4, and a refused share of a TCP port whose holder has cleared `SO_REUSEPORT`. The test is `doubts::a_corner_that_is_not_modelled_makes_the_run_inconclusive` in the canaries.

**What is left.** No wrong answer is known.

- Linux drops a socket's route for reasons that were not found, as in seed 2062 of those steps. So they still leave `SO_BROADCAST` alone after `connect`.
- Four rules for the note of `SO_REUSEPORT` were tried against Linux 7.3. That of older sources, which lets in any socket within the latest one's address, failed five subjects at once. Letting in only where every holder had the option differed in 1 of 10,000 seeds, as did adding the latest exact address. Adding it only where the option alone had admitted that socket differed in 6 of 20,000. So the steps do not clear it on a bound socket.
- Linux's repetitions are filtered out, so no timer is compared. The independent model of scenarios has no TCP, IPv6, multicast, homes or names.

No case: what is left gives no verdict, or is a comparison that is not made.

Class: no answer. Trigger: rare.
