# K41: Saved verdicts vanish when every disk that held them is old

Status: limit

The first half is the limit, and has no fix. The second is fixed.

**Found by** a reading of the project's own journal and manual.

**How it showed.** A sweep was saved on two of three disks, both were replaced by old copies, and the cluster said that it had no
sweeps. By reading, a power cut could also undo the evidence of two histories.

**Why the first half has no fix.** Take two pasts. In both, coordinator 3 stops, and then the disks of 1 and 2 are copied, block for block.

- In A, 1 and 2 lose power at that instant.
- In B they go on, save a sweep, and stop. The copies are then put back.

Now all three start, and a new client asks for the sweep. Every disk and file is the same in both pasts, and no process remembers anything,
so any program gives both the same answer. In A it must serve, since a power cut is a fault to survive, and must deny a sweep that
never was. So it denies it in B. Only something that differs between the two could help:

| Witness | Why it is no fix |
| --- | --- |
| Coordinator 3 | It was down. Saving nothing without it breaks the promise that two of three carry on, and three old copies would then do the same |
| A worker, or the submitter | One that has seen the write is told. But a sweep needs no worker to be saved, and a submitter need never return |
| A counter in hardware, or another service | It is a further disk that must never be old, and that the cluster does not have |
| The clock | A's outage can be as long as B |
| Inode numbers and times of birth | They show a copy made with `cp`, but not a volume's snapshot. They would also stall a cluster whose directories were only moved, as each restore's are |

**What is promised.** A saved verdict is kept as long as one coordinator's disk holds it. Losing one takes old or empty disks on a majority at once. If a majority is empty, the cluster stalls and says so. If some are
old copies, it cannot tell, and goes on from the latest history that is left. A client that had seen the verdict stops with an error, and a new one is told nothing.

**The second half.** The evidence of a fork is an applied write, and the state was not synced as it was written. It is now [in the log](DN3-later-disk-overwrites-a-sweep.md).

**Test.** `a_later_disk_overwrites_no_verdict_although_its_holder_has_lost_what_it_applied`. For the first half,
`a_client_finds_out_that_every_disk_was_rolled_back`, and the expected failure `ledger/every-copy-is-old.py`.
