# BI11. Five small leads of 0.4.0 repeat: an endless span, an early split, a held window, a timer's interval and a service's name

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: small.

Causes are by reading.

| Scenario | Promise | How it showed | Control | Cause |
| --- | --- | --- | --- | --- |
| `endless_span` | Other endless times are now honoured or refused (AS2 to AS4) | `command_within(…, secs(1)..Duration::MAX)` beside a node with a timer runs to the wall limit, and is `inconclusive`, 3 of 3 | A span of a minute | The moment is drawn from centuries, and the run goes on until then |
| `split` | order.md: nothing arrives sooner than the least latency, "for every fault" (P146) | On a link with one latency, the first part of a split is early, 30 of 30 | No `split` | `Network::split` takes a `TICK` off |
| `held_window` | network.md: holding a `Window` "for long enough ends a connection" | The whole megabyte arrives within seconds, so a scripted stall does not happen | Holding `Probe` too | A probe's receipt brings the room, as on Linux. So the page is wrong |
| `timer` | P80 | A timerfd with an interval of 585 years fires 14 times in 5 s | 34 years | `state/counters.rs` cuts nanoseconds to 64 bits |
| `service` | P80 | `getaddrinfo` gives `EAI_SERVICE` for `http`, which the node's `/etc/services` has, with no refusal | The service `80` | Only numbers are parsed |

**Fix.** An endless span is rejected. A split's first part takes the least latency, and the rest follows it. An interval saturates. A service is looked up in the node's file. The page now says what a held `Window` does, which is Linux's behaviour.

**Test.** `a_span_without_an_end_is_rejected`, `the_first_part_of_a_split_takes_the_least_latency` and `a_service_is_looked_up_in_the_nodes_own_file` failed before the fix. `an_interval_beyond_the_clocks_end_never_comes_round` was not run before it.
The tester's case is right now without `held_window`, which demands what the page wrongly said.
