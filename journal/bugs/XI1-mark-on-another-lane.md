# XI1. The failure's mark lay on another node's lane

Status: fixed

**Found by** reading reports in a browser, as a new user would.

A mark of no node was centred among the lanes, which is on the middle one if their number is odd. The failure's mark is now on the lanes of the nodes that it names, and other such marks are left of all lanes.

**Test.** `web/test/truth.test.mjs`: "the failure's mark is on the lane…".
