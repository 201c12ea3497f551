# H9. A stall while a node formatted a backtrace hung seedbed

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** Under `preempt` and restarts, 7 of 20 runs failed `no-deadlock`, and 2 made no progress.

**Cause.** `dl_iterate_phdr` calls back with the loader's lock held. All nodes share that lock, and no crash releases it.

**Fix.** The executable's `dl_iterate_phdr` copies each object out, and calls back with no lock held. Only making the callback uninterrupted
would have left the pauses of a busy node, and real waits. It costs a walk of the list for each object.

**Test.** `processes::a_crash_amid_the_loaders_list_blocks_no_other_node`.
