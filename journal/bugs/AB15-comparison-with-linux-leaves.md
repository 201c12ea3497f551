# AB15. The comparison with Linux leaves out a few corners in which it differs

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

The journal listed nine corners that the steps avoided, and a difference with a backlog of 0 that was never explained.

**Fixed.** An edge-triggered `EPOLLOUT` comes again after each UDP send, and the steps no longer avoid that. Five subjects failed without the fix, and the first case now passes. It costs a runtime one more poll in each turn with a send.
Backlogs of 0 to 2 are now drawn among the other steps between hosts, in `tcp_with_small_backlogs_answers_as_linux_does`. The old difference did not come back, which fits its likely cause, the SYN cookies that the model then lacked.

A connected socket now needs `SO_BROADCAST` only when it looks for its route. A first form never looked again, and with steps that change the option after `connect`, seed 1292 showed that a failed `connect` drops the route.
The test is `a_connected_socket_needs_so_broadcast_only_when_it_looks_for_a_route`, which was not run without the fix.

**What cannot be compared.** Linux picks among sockets with `SO_REUSEPORT` by a secret hash, and what a packet takes of a receive buffer depends on the driver.

**What is left.** Apart from the first, there was no time to try a fix for these:

- Linux also drops a socket's route for reasons that were not found, as in seed 2062 of those steps. So they still leave `SO_BROADCAST` alone after `connect`.
- `SO_REUSEADDR` that changes on a bound TCP socket. Linux answers from what it has cached.
- A send from 0.0.0.0 by a node without IPv4, as by a DHCP client, gives `ENETUNREACH`.
- Linux's repetitions are filtered out, so no timer is compared. The independent model of scenarios has no TCP, IPv6, multicast, homes or names.

**Case.** `tests/open-bugs/scenarios/late-option.sh` shows the second.

Class: wrong answer of a call. Trigger: rare.
