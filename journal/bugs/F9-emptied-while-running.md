# F9: A coordinator whose directory was emptied goes on acknowledging

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** A follower's directory was emptied while it ran. It stayed `following`, and counted as the second copy of 50
verdicts.

**Cause.** Writes and syncs to an open file succeed after its name is gone.

**Fix.** After each sync of the log, and before anything is acknowledged, the store checks that its directory and its newest
journal are still the files at their paths. It checks the log and the state twice a second too. A failure ends the incarnation,
and the next finds a blank or damaged disk. Each write costs a listing and four calls of `stat`. A table that is removed by itself
is still found only by a read or a start.

**Test.** `a_coordinator_whose_files_are_removed_acknowledges_nothing_more` and
`an_idle_coordinator_whose_state_is_removed_copies_it_again`.
