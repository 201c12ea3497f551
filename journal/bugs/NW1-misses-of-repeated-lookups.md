# NW1. With `tries` above 1, the misses of repeated lookups are not judged

Status: fixed

**Found by** a tester of the small kit, a model. Class: a false pass. It was in no release.

**How it shows.** A node cannot be found for a minute of a calm network, between two probes. With `tries` of 2, 32 of 32 seeds passed.

**Cause.** Only a probe repeated a miss. Each lookup of the long run counted as a first try.

**Fix.** A repeated lookup is the next try of the last one of its target, if that missed.

**Test.** `a_repeated_lookup_is_the_next_try_of_one_that_missed`, which failed without the fix.
