# XA2. A scenario whose conditions have become easier can pass for a fix, if the nodes change with them

Status: limit

**Found by** a reader of the journal and the manual.

**How it showed.** A bound in the package's library, which only the check reads, was raised. `--adapt` passed.

**Cause.** The hash of the source covered only the test's crate, and seedbed saw only a condition's result.

**What was tried.** Release 0.3.0 doubted a pass in which the nodes said the same. That made true fixes stale ([TW5](TW5-check-in-a-branch.md)), since its transcript lacked timers, and any edit of a node defeated it ([TO2](TO2-shortened-before-a-wait.md)). 0.4.0 compared [the source and the calls](../rediscovery.md#the-same-test).

**Fix.** Two guards. The source has the items of the user's libraries that only the scenario names, each with a hash of its own, so that a fix may make a node use one. And the measurement digests the stored schedule's log, with payloads: if a changed build has the same log and the check holds, it is stale. That covers parameters and shared code. A scenario that reads files, memory or timers is exempt, since the log lacks those.

**Cost.** One logged attempt on each build. A true fix is stale if it changes only a constant that the scenario passes to its nodes from a library, or only a field that an event's `Debug` leaves out.

**Why no fix exists.** What is left is a check that is weakened through a parameter, a downloaded crate or code that a node shares, while the log changes too or the scenario is exempt. A true fix arrives in just that way, as when a shared bound was wrong. Only the old check, run on the new nodes, could tell, and both are compiled into one executable.

**What is promised.** A second reading found no rule either, so no further guard was added. The manual said that only the scenario that failed confirms a fix, and that is withdrawn. A pass now says "not found again".

**Test.** `false_fixes::neither_a_weaker_check_nor_another_type_of_node_is_a_fix` and `an_item_is_the_scenarios_only_if_nothing_else_names_it`.

What is left is expected to fail: `tests/open-bugs/remainders/weaker-check-is-a-fix.sh`, in which the node shares the bound and announces it.
