# NG10. A replaced machine that boots again ousts its replacement

Status: fixed

**Found by** a tester. In 0.5.0 the old process exits, but its replacement cannot rejoin beside two dead coordinators.

**How it showed.** Of five, 4 and 5 lost power. 5 was replaced at a new address, which was written into every file but 4's. When both old machines booted, the replacement exited, and old 5 waited
for a leader that could not call it. If 3 had died too, the cluster had no leader. No verdict was lost. With only one of the two booting, all is well.

**Cause.** Old 5 takes a new rank from the clock. 4 checks it at the stale address and passes it on, and a rank that comes second-hand is not checked again.

**Fix.** A process takes no rank until [the peers that it needs have reached it](../replaced-processes.md), so the old machine has none to pass on, and the replacement goes on undisturbed.
Taking ranks only from running coordinators had failed: `hearing_of_ranks_only_from_running_peers_leaves_a_cluster_stuck` shows why.

**Cost.** A rejoin takes about five round trips more.

**Test.** `a_replaced_machine_that_boots_again_does_not_oust_its_replacement_through_one_old_file`, which now also demands that the replacement keep its rank.
