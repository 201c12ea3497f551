# BE1. A narrow link to one follower holds up a sweep for minutes, although a cut one costs 1.5 s

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**Promise.** With one coordinator "down, paused, cut off or out of space" the cluster "carries on" (docs/operations.md). A narrow link is not
in that list, but it is the lesser fault. The manual does say that a transfer "is given up only when nothing of it has moved", so this may be judged a limit.

**How it showed.** Two workers reached follower 1 at 100 kbit/s, and the leader and the other follower at full speed. A sweep of ten short runs
had no verdict after 120 s, nor in a second try after 300 s. Neither the worker's log nor the coordinators' lines in `cluster status` said why. 0.4.0 does the same. At 32 kbit/s a TLS record takes
longer than the limit on silence, and the sweep ends in 2 s.

**Control.** If that link carries nothing, the sweep ends in 2 s.

**Cause.** `Sources::choose` gives the first two workers coordinator 1, and `Relay::receive` keeps any source from which bytes come. Since the fix of AI2 a chunk has
no deadline either. Workers that fetch from those two wait with them.

Class: hang, for as long as the build takes at that rate. One narrow link.

**Fix.** After 5 s a worker leaves a coordinator that sends under 1 MiB/s, or a worker that sends under 64 KiB/s, and logs why. It keeps its chunks.
Both rates halve with each source that it leaves, so it settles if all are slow.

**Test.** `a_source_that_is_slow_but_never_silent_is_left`. The tester's case is right now.
