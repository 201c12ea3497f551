# NP1. The small kit is green for a node that can never start again

Status: fixed

**Found by** a tester, a model. Class: wrong pass. It was in no release.

**How it shows.** A stale lock file makes a node end at each boot after a crash. With `MAY_RETURN` or `allow_exits`, 1,000 of 1,000 runs pass. Without them it is red within four seeds.

**Cause.** `small/monitor.rs` takes every crash for a departure that the kit caused. Nobody must find such a node, nobody need be found if it is the first bootnode, and each boot of a crash loop puts the probes off, so the run judges nothing.

**Fix.** The monitor tells an exit from a fault. A fault may make a node end, so the network gets its time to settle again. The node must be up by then, and none may end once the faults have been over for `settling`.

**Tests.** `a_node_that_ends_by_itself_must_come_back`, `a_crash_loop_fails`, and for a node that a service manager rightly restarts, `harmless_quirks_pass`.
