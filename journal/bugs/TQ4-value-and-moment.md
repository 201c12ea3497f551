# TQ4. An edit of both a random value and the race's moment passed for a fix

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** One key in 64 was saved in two steps. An edit set one more timer and began the save later, and 5 of 16 files passed.

**Cause.** The tries with other values had the restart at its old time, and the moves had a value that no longer took the slow path.

**Fix.** If a value of the nodes matters, each try with other values is repeated with the needed faults just after the rare inputs of the sort that [opens their race](TO7-moved-race-among-many.md). The inputs come from a log with those values. It is skipped if the
nodes do all that they did before the failure, since nothing has then been seen to move. It has 15,000,000 events, and at least doubles the cost of confirming such a fix. Other pairs are in [TR2](TR2-rare-luck-passes.md).

**Test.** `edits::a_race_that_needs_a_value_is_found_after_an_edit_of_both`. It fails with the command of a4b9cde2.
