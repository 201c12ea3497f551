# BI5. With `preempt`, a crash at an event makes a failing run of a deterministic node `diverged`, so its failure has no replay

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** The brief: "Every reported failure ships a replay artifact. Both the artifact and its shrunk schedule reproduce the failure". order.md: "what is cut off never happens". `diverged` is for a leak into a node.

**How it showed.** Ada emits an event and then dials. The scenario allows `preempt`, restarts her at that event, and fails a check at its end. 11 of 30 runs are `diverged` (exit 107), at an entry that reads `tcp::Syn sent` in both logs.
The help blames the node. A node that makes a file after the event, and reports its inode number, diverges in 4 of 30. A fuzzer's tokio node, which was killed at an event, showed it first.

**Control.** With `run_for(0)` before each restart, all 30 fail and replay, in both forms.

**Cause,** by reading. A stall is recorded only when the world reaches its `Effect::Stall`. One in the part of the turn that the crash cuts off is not in the schedule, so in the replay the node's code runs further than it did.
The cut-off calls leave traces: `Stack::clear` and `end_process` keep `opened`, from which sequence numbers come, and `Disk` keeps `latest_inode`.

**Fix.** A stall is recorded as soon as the node's code has run, so a replay runs that code just as far. One that is cut off is a decision with no entry in the log.

**Test.** `rest_of_turn::a_stall_in_what_a_crash_cuts_off_is_replayed` in the canaries, which failed before the fix. The tester's case is right now.
