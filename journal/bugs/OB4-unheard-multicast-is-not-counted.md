# OB4. The small kit did not count a multicast that nobody hears

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A node that sent 50,000 bytes a second to a group passed, measured at 22.

**Cause.** The kit added each `Sent`. A multicast has one for each neighbour, and on the Internet there are none.

**Fix.** The simulator counts what each node sends to groups, and the kit reads that. It replaces DH5's first fix, which skipped the copies.

**Test.** `a_multicast_that_nobody_hears_counts_as_traffic` fails without the fix.
