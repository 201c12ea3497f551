# GK2. A tapped node with a full cache was blamed for not storing a peer whose reply it could not read

Status: fixed

**Found by** a developer of the discovery kit, a model. Class: wrong failure.

**How it showed.** The correct reference node, through a tap, failed `table-kept` at seed 377 of 400, in the shape `small_caches`.

**Cause.** The tap keeps more sessions than the node, so it saw a reply arrive that the node challenged. Lookups allowed for that, and this rule did not.

**Fix.** That challenge withdraws the duty, if the cache has overflowed. At first it had to come at the same instant, and the copy that reads late still failed that seed.

**Test.** `a_reply_that_a_full_cache_could_not_read_stores_no_peer` failed without the fix. Those seeds then passed.
