# LA4: An audit went to its author's machine while the other machine was benched

Status: fixed

**Found by** a developer, as a lead.

**How it showed.** In the dispatcher's model, one of two machines was benched for a second, and the audit matched on the other, which had
given the verdict. A log that differs between machines would have been green.

**Cause.** A job waits only for a better worker that takes leases now.

**Fix.** An audit also waits for a benched worker on another machine. Waiting without end would let one full disk hold every sweep open,
and abandoning the audit would make correct code red for a fault of the fleet. So a worker that has failed every trial for about a minute, and
has reached the longest bench, counts as absent during it. That minute is the cost, once for each sweep and leader.

**Test.** `an_audit_waits_for_a_machine_that_is_benched` and `an_audit_waits_about_a_minute_for_a_machine_that_fails_every_trial`. Both fail
without the fix.
