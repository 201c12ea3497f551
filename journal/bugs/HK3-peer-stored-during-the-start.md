# HK3. With workers, the adapter missed a peer that the `discv5` crate stored during its start

Status: fixed

**Found by** a developer of the discovery kit, a model, once in 600 runs with two workers, `preempt` and every hazard. Class: wrong failure, of `table-kept`.

**Cause.** The crate gives its stream of events only after it has started. The adapter was stalled between the two, while the workers shook hands and stored the peer. Its next look at the table was ten seconds away.

**Fix.** With workers, it looks at the whole table once it has the stream.

**Test.** `a_peer_that_is_stored_during_the_start_is_reported` is the run that showed it, and failed without the fix. No scenario can script that stall, so an edit that changes the seed's run leaves the test with nothing to show.
