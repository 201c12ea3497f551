# DM3. Losing a fault point counted as a fix

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** A failure needed one fault point. An edit dropped the macro and left the bug. `--adapt` passed, and the kept regression was green for good.

**Cause.** A step switches a point on whether or not the code has it, so no decision was unmatched. Fresh runs owed only checks, events and datagrams.

**Fix.** They also owe a pass of each point that the shrunk schedule switches on, while it is on. That is read from the schedule, so it holds for files of earlier releases. A schedule that has not had every pass may name a needless point, so there only those count that every failing run passed. `keep --confirm` waives one.

**Test.** `losing_the_fault_point_that_a_failure_needs_is_no_fix`, in `code_points.rs`.
