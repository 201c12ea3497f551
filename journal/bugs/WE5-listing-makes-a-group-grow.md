# WE5. Listing a group made `compare` say that it had grown

Status: fixed

Shrinking drops a circumstance that was a coincidence, which moves a failure to another group. Counting cannot. With four defects of the reference node, 67 of 467 failures
had another id once they were listed, one group went from 15 runs of 100 to 44, and `compare` of one build with itself exited 106.

A report now records how many runs left each group, and a known group is measured with them. A night of 0.3.0 lacks that count, so the first comparison with one can still show such growth.

**Test.** `listing_a_group_does_not_make_it_grow`.
