# SN1. The small kit's test nodes could not sleep or roam

Status: fixed

**How it showed.** `network_of_weak_machines` failed `node-rejoins` at seeds 56 and 74073. The mesh failed it under the same faults, at seed 3.

**Cause.** The kit and the simulator were right, and each test node had a true bug.

- The gossip node compared a heartbeat's stamp, from its sender's monotonic clock, with its own clock. At seed 56 one node had slept for 10.3 s in all, so every heartbeat of its looked older than the expiry of 10 s. The roam only chose the message.
- The mesh bound its socket to its first address, and so heard nothing after a roam.

**Fix.** A heartbeat counts the rounds for which it has been kept, and its stamp is compared only with its sender's other stamps. The mesh binds the wildcard address. An age in time was not used: it misses the time on the way, so a dead member could circle for long.

**Tests.** `network_of_weak_machines` has 64 seeds, and `the_mesh_passes_on_weak_machines` is new. Their seeds 56 and 3 failed before.
