# TB1. On the real driver, `cx.sync` confirmed files that it had not synced

Status: fixed

**Found by** a tester of the clients.

**How it showed.** An entry that the simulator kept in 100 of 100 seeds was gone after a real power cut.

**Cause.** Only the file of named values was synced.

**Fix.** A sync first flushes every file system, since nothing says where the node has written. `syncfs` would miss a file on another mount.
One flush took 2.3 s on a machine that was compiling, and 11 ms just after. `Options::syncs_files` turns it off. Linux reports no error from
that call.

**Test.** `a_sync_is_confirmed_only_after_the_nodes_own_files_are_flushed`, which shows only the order. A real power cut needs root. The
tester's case fails on 4d099a0; this test was not run against that code.
