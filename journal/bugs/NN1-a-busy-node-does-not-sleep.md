# NN1. `suspend` of a slow plain node with a backlog is only a pause

Status: fixed

**Found by** a tester, a model. Class: wrong pass, and wrong failure. It was in no release.

**How it shows.** A node takes 200 ms an input, has datagrams waiting, and is suspended for 100 s. A datagram sent during the sleep is delivered, and its timers run on. With no backlog it sleeps.

**Cause.** `Sim::suspend` first resumes the node. It handles one input, is busy and so paused again, and the branch meant for a node that is down then only pauses it. The resumption also cancels the work under way, while a thread's work goes on during a sleep.

**Fix.** A busy plain node is running, and no longer a paused one. A pause or a sleep holds its work, and a thread's too. See [the design](../slow-processors.md#busy-is-neither-paused-nor-stalled).

**Tests.** `every_scripted_pause_and_sleep_holds_it_and_its_work`, `work_stands_still_during_a_pause_or_a_sleep`.
