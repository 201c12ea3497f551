# M11. `compare` said `NEW` or `GONE` for an example that it could not execute

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** Two nights needed a higher memory limit, and `compare` said that the example "does not fail in this way".

**Cause.** No file had the night's limits, and the search took an unfinished attempt for "not found", as in [U6](U6-untested-is-good.md).

**Fix.** An example gets the higher of its own limits and the other night's. One that still does not finish "was not tried". A group is `GONE` only if its example
was tried, and otherwise the exit status is 106.

**Test.** `trials::code_that_never_gets_as_far_as_the_failure_is_neither_good_nor_rid_of_it` has the unfinished example. The limits that a file carries are tested with T5.
