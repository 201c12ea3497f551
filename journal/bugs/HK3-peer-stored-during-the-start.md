# HK3. With workers, the adapter missed a peer that the `discv5` crate stored during its start

Status: fixed

**Found by** a developer of the discovery kit, a model, once in 600 runs with two workers, `preempt` and every hazard. Class: wrong failure, of `table-kept`.

**Cause.** The crate gives its stream of events only after it has started. The adapter was stalled between the two, while the workers shook hands and stored the peer. Its next look at the table was ten seconds away.

**Fix.** With workers, it looks at the whole table once it has the stream.

**Test.** `a_peer_that_is_stored_during_the_start_is_reported` gives the crate an executor that sleeps after each spawn, and fails without the fix. At first it was the run that showed the bug, until an edit of the adapter changed that run.
