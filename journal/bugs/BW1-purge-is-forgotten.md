# BW1. After Raft is started again, a leader sends a lagging follower nothing, so a cluster of three stops, and stays stopped when all three are back

Status: fixed

**Found by** a tester of the fixes, a model. Class: hang.

**Promise.** P36: with one of three down the cluster carries on. P39: once faults end, it recovers.

**Caused by the fix:** yes, by that of BR1 and BR2, in 2cae3b0e (Raft starts again on the open store). A build from before it passes the same faults. By reading, the step-down of BR8 takes the same path.

**How it showed.** The round trip is 340 ms, and one follower takes only 10 kB/s while a build is stored. The delay ends, and the leader logs `changing the timeouts`.
Then the slow link heals too, and the other follower dies. The two that are left, on sound links, save nothing and answer no read:
`waiting for a majority of coordinators to elect a leader; writes are waiting, and none has been saved for 69s`, beside `following coordinator 1`.
With `SEEDBED_LOG=info,openraft=warn` the leader logs `Unreachable node: it is too far behind` without end (1,358 times in 45 s). Nothing is lost.
Restarting either survivor cannot help, by the rejoin rule, since that needs the dead one.

**It outlasts the faults, and needs no death.** In two more runs the other follower was started again after 4 s, or only paused for 6 s. In a third it came back after 70 s. All three then ran on sound links, both followers said
`following coordinator 1`, and still nothing was saved or read (3 of 3). Probably a follower whose first probe fails is next probed in the middle of the log, which is below the goal too (`ProgressEntry::next_send`).
Restarting the leader mended it (2 of 2), once all three were up.

It showed in 4 of 4 runs in which the timeouts shrank:
- twice with the script, which sets `log_kib = 4096` to save time;
- once with **default settings**, five builds of 55 MB, and only the slow follower distant;
- once where the only distant coordinator is the one that dies. Its death is then what shortens the timeouts, so a slow link and one death are enough.

It did not show in one run with a *rising* delay and `log_kib = 4096`. I did not find out why.

**Control.** If the delay stays, Raft is not started again, and the same two serve at once.

**Cause.** `purge_log` sets `store.purge_goal`, and asks Raft to purge. openraft puts that off while an append to the slow follower is under way, and keeps `purge_upto` only in memory.
The new instance begins with `purge_upto = last_purged` (`storage/helper.rs`), but the goal is in the `Store`, which now outlives Raft. So `require_kept` (raft/network.rs) refuses every append
below the goal, and openraft, which still has the entries, never sends a snapshot. Only the next purge ends that. It needs `log_kib / 2` (64 MiB) of applied writes, which need that follower.
By reading, with all three alive that leader starves the follower until then, and the stale goal also waits in a coordinator that leads only later.

**Fix.** Each start of Raft clears the goal. The next purge sets it again.

**Test.** `a_purge_that_the_old_instance_had_put_off_keeps_no_entry_from_a_follower`. It came later, and was seen to fail with the fix switched off. The tester's script failed before the fix, and its half with the fault passed after it.
