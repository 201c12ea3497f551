# TN2: A broken worker that kept restarting held a sweep open for ever

Status: fixed

**Found by** a tester of the latest fixes. LA4's fix caused it.

**How it showed.** One of two machines had a full build cache, and its worker was restarted every 30 s. An audit was still pending after 180 s, beside an idle, sound worker.

**Cause.** An audit waited for a benched worker until that had nine strikes, which takes 63 s. Each new process starts with none.

**Fix.** One audit waits at most 65 s in all for machines that are benched or missing, which is just longer than a worker's trials. It then goes to the best worker that
serves now, which may be on its run's machine. The time counts only while some worker is benched or some machine is expected back. A plain deadline from the audit's
start would be simpler, but a long audit would use it up by running, and one reconnection would then send it to its run's machine.

A match there [no longer counts](../what-an-audit-compares.md): the audit is abandoned, and the sweep exits 106. A new leader counts afresh. A worker that stays benched keeps the clock going, so beside one
a long audit does use up its patience.

**Test.** `an_audit_waits_about_a_minute_for_a_broken_worker_that_restarts`. `an_audit_that_has_run_for_minutes_still_waits_for_a_machine_that_is_reconnecting` guards the clock, and `a_match_on_the_runs_own_machine_does_not_count_if_the_sweep_has_had_another` the outcome.
The tester's script now ends after 74 s, with a build of 0.2.0.
The first test fails without the fix.
