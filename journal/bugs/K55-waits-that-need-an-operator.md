# K55: A full disk cannot apply a deletion, and slow disks stall a cluster

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A lone coordinator whose disk another program had filled could delete no sweep. With 3 s added to every sync of three
coordinators, a sweep of 20 runs had not ended after 100 s. By reading, `sweep --detach` and a draining worker also wait for a leader with no limit.

**Cause.** A deletion is a write. And Raft is silent during each sync of its log, while every limit was fixed: a call ended after 2 s, a read after
0.6 s, and a follower campaigned after about 1 s.

**Fix.** Verdicts wait before the disk is full. A running coordinator also holds room back in a file without a name, which grows with its data. A failed write
closes the store and so frees that room, and it is not taken again while the disk is low. A named file would also have been copied, damaged and
measured with the data, but [it has a name now](LA12-spare-room-was-invisible.md). No fix can outrun a program that goes on writing, and a disk that fills while the coordinator is down has no such room.

A coordinator whose last two syncs each took 300 ms or more now takes its peers' disks to be as slow. It adds four times the shorter one to its
calls, its reads and its wait for a leader. One slow sync adds nothing, so a hiccup does not delay a later failover, and followers with sound disks replace a
slow leader as before. On slow disks a failover takes that much longer. A sync of over 5 s still counts as a hang.

| Added to each sync | The sweep before | After |
| --- | --- | --- |
| 1.2 s | 24 s | 14 s |
| 3 s | Not ended after 100 s | 32 s |

That is one trial each, on a busy machine.

The two waits for a leader are meant: both say what they wait for, a signal ends them, and giving up would drop a sweep or a verdict.

**Test.** `verdicts_leave_the_last_of_a_disk_for_deletions`, `a_disk_that_another_program_has_filled_still_applies_deletions` and
`a_cluster_whose_disks_are_all_slow_still_writes`. The last two fail without their fixes.
