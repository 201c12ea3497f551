# V10. A reload lost the place in the other schedule

Status: fixed

**Found by** a tester of the pages.

**How it showed.** The pair and event were gone, and a search's count outlived a switch.

**Cause.** Only the present place was in the address.

**Fix.** The others are in the history's state, and a switch clears the count.

**Test.** The browser test "the place in the other schedule outlasts a reload". It was not run against the old code.
