# YE8. A scenario that starves its workload can pass for a fix

Status: open

**Found by** a tester who edited scenarios and left their bugs alone.

**How it shows.** A scripted restart becomes a crash, so the node with the bug never hears anything again, and `--adapt` passes. The tester also saw passes after
an added partition or crash, a removed option of a `choose`, and a wait inserted before an unnamed one whose deadline was raised. By reading, a gate that was
deleted is not missed for a failure of 0.3.0.

**Cause.** `fix/exposure.rs` lists what a scenario must not lose. These edits lose nothing on that list, and fresh runs of the edited scenario rightly pass.

**What may end it.** Each further entry on that list is one more guess. A digest of the scenario's own source would tell an edited scenario from edited nodes,
so that any edit of the scenario needs `keep --confirm`. That has not been tried, and needs a way to tell the scenario's source from a node's in one test crate.

**Test.** Expected to fail: `tests/open-bugs/verdicts/starved-workload.sh`.
