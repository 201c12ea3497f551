# TF6. `compare` passed a new bug that took a fixed one's place in its group

Status: fixed

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** One night had bug A in 43 of 100 runs. The next had A fixed, and B in 83, in the same group. `compare` exited 0. With A
left in, it exits 100.

**Cause.** The old examples miss on the new build because A is gone, and T1's test took that for the noise of a harmless edit.

**Fix.** If the new night's examples miss as often as a new bug needs to be found at all, which is five and a third of them, misses the other way no longer
clear the group. The exit status is 106, and the output offers an example. It cannot be 100: an edit that moves every race of one bug looks the same, and a wide search finds
a bug of the group on both builds either way. So such an edit costs one inconclusive comparison.

**Test.** `many_misses_both_ways_are_no_pass_since_a_new_bug_may_have_replaced_an_old_one`.
