# JD1. A lookup was blamed for a peer that its node had evicted

Status: fixed

**How it showed.** One of 70,936 fresh default runs of the correct reference node failed `lookup-finds-closest`, at seed 73024466. So did the night's seed 31003.

**Cause.** The check took the closest peers of the table as the lookup began. The reference node's lookup of its own id follows distant peers first, and turns to the table later.
A peer that had moved was evicted in between.

**Fix.** A peer that no reply named is owed only if it has stayed in the table. `table-kept` still judges the eviction.

**Test.** `a_peer_that_is_evicted_meanwhile_is_owed_only_if_a_reply_names_it`.
