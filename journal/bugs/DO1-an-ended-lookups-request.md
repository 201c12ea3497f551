# DO1. An ended lookup's request was charged to the next

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate among 50 to 500 nodes, which a model read. Class: wrong failure.

**How it showed.** Seed 917000932 of the repaired crate, with 50 nodes, failed `lookup-finds-closest`.

**Cause.** In one instant a lookup began, and another made requests and ended. The kit guessed that what left then was the new one's.

**Fix.** The node reports when it makes a request, and the guess is gone. See [the decision](../what-a-node-has-taken.md).

**Test.** `a_request_belongs_to_a_lookup_that_was_open_when_it_was_made` fails without the fix. The seed passes, with the same datagrams.
