# AJ9. With `drop` allowed, `reset` can leave one end open for good

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** The strategy dropped the fault's own `Rst` in 11 of 1,000 runs.

**Cause.** That was an ordinary segment. A partition, a lossy link, a failed send or a NAT could lose it too, and the peer ignored it after a lost write.

**Fix.** The fault's reset ends the peer's connection when it arrives or is lost. Resetting both ends at one instant would have hidden the race in which the last write arrives. Only the scenario's own `drop` or `discard` leaves one end open.

**Test.** `a_reset_reaches_both_ends_whatever_is_lost`.
