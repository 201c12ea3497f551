# TK2: A machine whose worker kept dying held an audit for ever

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** One of two machines was restarted every 3 s. After 30 deaths, the audit of a run of 7 s was still pending beside an idle, sound worker.

**Cause.** Each loss made audits wait 5 s for that machine, and it was always back in time. A loss uses no try and gives no strike.

**Fix.** A job remembers where it was lost. A machine that has been lost with it three times is the last choice for it, and it no longer waits for a missing one. So the audit
goes to a third machine, or to the run's own, as when there is no other. Abandoning it would make correct code red for a fault of the fleet. A new leader counts afresh.

**Test.** `an_audit_stops_waiting_for_a_machine_that_is_lost_with_it_again_and_again`. It was not seen to fail; the tester's script was, and is right now.
