# K41: Saved verdicts vanish when every disk that held them is old

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A sweep was saved on two of three disks, both were replaced by old copies, and the cluster said that it had no
sweeps. By reading, a power cut could also undo the evidence of two histories.

**Cause.** For the first half, the three disks are byte for byte those of a cluster that was stopped before the sweep was
submitted. That cluster must serve, and any rule gives both the same answer. For the second, the evidence is an applied write, and
the state was not synced as it was written.

**Fix.** The second half is fixed: the state is synced at each leader's first write, before that write is answered, at the cost of
one sync for each election. The first half has no fix within the cluster, as shown above. A client that saw the verdict is told.

**Test.** `a_leaders_first_write_is_synced_in_its_state_before_it_is_answered`, and for the first half
`a_client_finds_out_that_every_disk_was_rolled_back`.
