# TC1: A caller that goes through a follower stays forwarded to the former leader

Status: fixed

**Found by** a tester of the fleet under faults.

**How it showed.** A worker that reached only one follower waited for good after the leader had restarted.

**Cause.** The former leader kept the forwarded connection alive with its reasons, so the caller never asked that follower again.

**Fix.** A coordinator hangs up on a forwarded caller unless it leads within 1.25 s.

**Test.** `a_coordinator_that_does_not_lead_hangs_up_on_a_forwarded_caller`.
