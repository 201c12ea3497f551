# NG11. A replaced majority that wakes behind a cut saves verdicts that then vanish

Status: fixed

**Found by** a tester. 0.5.0 does the same.

**How it showed.** Of three, 1 and 2 hung, and were replaced at new addresses on old copies. The old two woke where they could not reach 3. A client and a worker with the old files ran a sweep there, which
exited 0. When the cut healed, the old two exited, and the sweep was gone. Without the cut they exit at once.

**Cause.** The old two cannot tell this from a pause during which 3 died, and then they must serve, so no rule stops them. But they exited without comparing histories, and no command could read their disks.

**Fix.** A process that exits as replaced asks its peers for its latest saved write. If none that goes on without it has that, it says so, and gives the command `seedbed cluster backup --data`, which saves a stopped
coordinator's directory for a restore. A restart of that machine is refused, says the same, and changes no verdict.

**Cost.** Those verdicts do not join the cluster's history. They are read in a restored cluster.

**Test.** `a_replaced_majority_says_what_it_has_saved_and_that_can_be_restored`.
