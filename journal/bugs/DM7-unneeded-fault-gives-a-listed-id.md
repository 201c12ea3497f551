# DM7. A fault that shrinking had no budget to remove gave a new bug a listed id

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** A new bug needed only a loss, late in a run of 300,000 events. Duplicates stayed in its schedule, so it had the id of a listed bug that needs one. Listing its own id left the night red.

**Cause.** The id named any such fault that was left. A schedule too long to store named none, and a follower had the id of every fault, even one that its run never had.

**Fix.** Replays outside the budget [decide each kind](../deciding-what-a-failure-needs.md). A failure that they cannot decide is excused only if every id that it may have is listed. A follower has only the ids of the faults in its schedule. Of two needs, the id takes the one of higher rank and no longer the earlier.

**Test.** Both tests of `known::budget`.

**Cost.** Up to 200 more replays, within 50 million events, for a failure of a scenario's own check that has spent its budget and cannot spare such a fault. A known failure that is undecided gives 106.
