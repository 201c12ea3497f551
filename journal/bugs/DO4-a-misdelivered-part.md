# DO4. A misdelivered part was read, and not counted

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate among 50 to 500 nodes, which a model read. Class: wrong failure.

**How it showed.** Seed 917002284 of the repaired crate, with 90 nodes, failed `lookup-sound`: a peer "never answered".

**Cause.** The kit hid every forged datagram from its history, although an undamaged one can be read.

**Fix.** An undamaged part counts as an answer, however it came. See [the decision](../what-a-node-has-taken.md).

**Test.** `a_misdelivered_part_is_an_answer_but_a_damaged_one_is_not` fails without the fix. The seed passes, with the same datagrams.
