# LA13: A backup gave up in an election that other commands outwaited

Status: fixed

**Found by** a reading of [TN1](TN1-two-slow-disks-stall.md), which said 10 s. It was 30 s.

**How it showed.** With 3 s or 4.5 s added to every sync and the leader killed, `cluster backup` exited 1 after 30 to 35 s. `sweep`, `sweeps`, `wait`, `verdicts`, `cancel`,
`resume` and `delete`, started with it, were all served.

**Cause.** It had its own search for a leader, which never heard of slow disks. It also gave a leader only 5 s to have its majority confirm it.

**Fix.** It listens to the coordinators as other commands do, and waits up to two minutes for a slow election. Each coordinator is asked at its own pace, and has 25 s. The same trials then
ended well, after 33 s and 50 s. It costs one more connection to each coordinator until a leader answers.

**Elsewhere.** `fetch` uses the same client as the commands above, and `cluster status` rightly waits for no leader. A `sweep` without `--cluster` gives its temporary cluster 120 s to start and 45 s
without a leader, whatever the cause. At 1 s a sync it exited 1 and said that the cluster was not ready. That was left, since such a cluster has no operator and `--out` can name another disk.

**Test.** `a_backup_outwaits_an_election_only_if_slow_disks_explain_it`, which fails without the fix.
