# DH5. One multicast counted once for each neighbour

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** Each of 50 nodes sent 528 bytes a second, and `settles` measured 25,872.

**Cause.** The small kit added each `Sent`, and a multicast has one for each neighbour.

**Fix.** It counts a send once, where it leaves its node. See OB4.

**Test.** `a_multicast_counts_once` fails without the fix, and `two_equal_multicasts_count_twice` holds the other side.
