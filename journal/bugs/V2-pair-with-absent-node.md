# V2. A pair showed none of its datagrams if one node was left out

Status: fixed

**Found by** a tester of the pages.

**How it showed.** No datagram and no notice, unless Routine was on.

**Cause.** Traffic for an absent node is routine, and a pair hid routine rows.

**Fix.** A pair hides only routine events and published values.

**Test.** The browser test "a pair has its datagrams even if one of the two was left out". It was not run against the old code.
