# WA1: An idle worker takes over the audit of its own run, or the other side of a dispute

Status: fixed

**How it showed.** Two workers of one machine each had a core, whose number leaked into the log. With one paused for 4 s, the sweep was green in 3 trials of 4.
With no fault at all, and on two machines too, up to 13 of 30 mismatches named no first event. Two tests of audits failed under load for these reasons.

**Cause.** An idle worker takes queued leases and copies late ones. Whether it suits the job was judged against every worker but the present holder, so with two
workers it always did. Only a move from another machine to the author's was held back.

**Fix.** No audit moves nearer to its author, and no step of a dispute further from its assignee, until it has had twice the wall limit. A worker that is lost,
or whose file system hangs, still gives its jobs up within seconds. One that answers but never finishes now holds an audit for 180 s on a lone machine, as it
already did on two. `an_audit_with_a_stuck_worker_gets_a_second_copy` had demanded the quick copy at the author, and now demands the wait.

**Tests.** `an_idle_worker_takes_over_no_audit_of_its_own_runs`, `a_step_of_a_dispute_stays_with_its_worker_though_it_is_queued_or_late` and
`an_audit_with_a_stuck_worker_is_copied_at_once_to_one_as_far_from_its_author`.
