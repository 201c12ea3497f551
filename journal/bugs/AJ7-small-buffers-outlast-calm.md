# AJ7. `small_buffers` goes on for good after `calm`

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** A minute after `calm`, a connection still carried 2,304 bytes a round trip, in 10 of 30 runs.

**Cause.** Nothing ended the fault.

**Fix.** Once it is no longer allowed, each connection gets its usual buffers, wakes its writers and tells its peer.

**Test.** `small_buffers_end_with_calm`.
