# UB5. A write with `O_DSYNC` left out a store into its own page

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node stored through a mapping, and then wrote to the same page with `O_DSYNC`. A crash lost the store in 12 of 20 seeds.

**Cause.** Stores become writes only when the kernel looks for them. `fsync` and `msync` look first, and this sync did not.

**Fix.** It looks too. That costs such a write one more comparison of the writable mappings.

The tester also saw four small departures from Linux: times before 1970, short numeric host names, priorities and affinity, and an endless timeout that is read back. They were not traced, and the manual lists them.

**Test.** `crashes::a_write_that_syncs_itself_syncs_the_stores_into_its_page` in the canaries, which failed without the fix.
