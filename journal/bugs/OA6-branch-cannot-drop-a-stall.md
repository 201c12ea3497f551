# OA6. `branch --drop` refused a stall, and said that it was no fault

Status: fixed

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** It looked only among the schedule's steps.

**Fix.** It removes a stall too, and leaves the schedule just before it.

**Test.** `a_stall_can_be_dropped`, which failed before.
