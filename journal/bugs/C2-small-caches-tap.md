# C2. A tapped node was blamed for a reply whose session it had dropped

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** With small caches and no fault, 4 of 6 runs of the `discv5` crate failed `lookup-finds-closest`.

**Cause.** The tap keeps more sessions than the node, so it read a reply that the node could not.

**Fix.** A reply is taken back if the node challenges that peer at the same instant and its cache has overflowed. Every other reply is still
owed.

**Test.** `a_reply_that_a_full_cache_could_not_read_does_not_bind`. The tester's case fails on 4d099a0; this test was not run against that
code.
