# TK5. A bug that needs one of many declared restarts loses "after a restart"

Status: fixed

**Found by** a tester of the fleet, in a sweep that was open during an upgrade.

**How it showed.** The `counter` canary's lost write got another id than in 0.2.0, so a suite that listed it was red.

**Cause.** N1's fix asks whether a failure can spare its declared restarts, by replaying it without them. That replay still took the steps which were declared for after the failure, and the next restart failed in the same way.

**Fix.** It takes only the steps that the schedule lists, as every candidate of 0.2.0 did.

**Test.** `groups::a_declared_fault_is_not_spare_because_the_next_one_would_do_as_well` in `seedbed`'s `shrinking`. It was not run without the fix; the tester's case was.

With the fix, that case's id is matched again. It still exits 106, because its build is of 0.2.0, which cannot say that a run was judged to its end.
