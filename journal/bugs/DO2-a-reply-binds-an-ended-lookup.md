# DO2. A reply bound a lookup that ended in the same turn

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate among 50 to 500 nodes, which a model read. Class: wrong failure.

**How it showed.** Seed 917001813 of the unchanged crate, with 57 nodes, failed `lookup-finds-closest`.

**Cause.** A timeout ended the lookup before it took a reply that the tap had seen arrive.

**Fix.** In the instant of its arrival, a reply binds only if the lookup is shown to have taken it. See [the decision](../what-a-node-has-taken.md).

**Test.** `a_reply_binds_in_the_instant_of_its_arrival_only_if_the_lookup_has_taken_it` fails without the fix, and so does the seed.
