# MD3. A node that reads `/proc/uptime` to its end fails as an endless loop

Status: fixed

**Found by** the test of [MD1](MD1-uptime-outlasts-the-power.md). Class: wrong failure.

**Cause.** That file is made anew for each read, by a branch that did not move the descriptor's position. The earlier test used only `pread`.

**Fix.** Every read moves the position in one place.

**Test.** MD1's, which failed for this before the fix.
