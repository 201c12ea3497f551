# OD1. Runs with equal logs vouch for a kind that they never had

Status: fixed

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false green. It was in no release.

**How it showed.** Half of the runs had an `Evicted`, always behind an accepted difference. A wrong number in it gave exit status 0.

**Cause.** Runs with equal hashes list no kinds of output, and each counted as having compared all.

**Fix.** They count for nothing. One in eight is streamed, and so lists the kinds that it really had.

**Test.** `what_was_hardly_compared_is_a_gap`. It was not run without the fix.

**Cost.** Runs of over 100,000 events are not sampled. An accepted change that hides a kind in 14 of those wants `hides_rest`, even if the other runs have that kind too.
