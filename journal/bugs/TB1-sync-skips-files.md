# TB1. On the real driver, `cx.sync` confirmed files that it had not synced

Status: fixed

**Found by** a tester of the clients.

**How it showed.** An entry that the simulator kept in 100 of 100 seeds was gone after a real power cut.

**Cause.** Only the file of named values was synced.

**Fix.** A sync first flushes every file system, since nothing says where the node has written. The first fix called `sync`, which reports no
error, so a failed flush was still confirmed. Each writable mount is now opened before the node boots, a sync calls `syncfs` on each, and an error
stops the node. The descriptors stay open, because one that is opened later misses an error that another process has seen. Before Linux 5.8, and on
other systems, `syncs_files` is refused.

One flush took 2.3 s on a machine that was compiling, and 11 ms just after. `Options::syncs_files` turns it off.

**Test.** `a_sync_is_confirmed_only_if_the_nodes_own_files_have_reached_their_disk`, on a real disk whose writes fail. With `sync`, it gets the confirmation.
