# NA4. A worker whose links lost large packets held an audit for four times the wall limit

Status: fixed

**Found by** a tester of the fleet's fixes, a model.

**How it showed.** The worker never got the build, and joined again every 1.5 s. A sweep of 14 s took 400 s, and with `--wall-limit 30m` it was still open at 500 s. The leader logged nothing.

**Cause.** A late audit is not copied nearer to its run's worker for twice the wall limit, and time without a session does not count. An audit that keeps being lost was already exempt, but only when it was queued again. A worker whose new session replaces its old one keeps its jobs, so that never happened.

**Fix.** The same exemption now holds for copies: ten losses, over at least 65 s. So the wall limit no longer matters. If the bad worker is on another machine, the audit waits twice and is abandoned as before, since only its own machine has repeated it. The leader logs each session that replaces another, with the worker's name.

Three losses, which send a run elsewhere, would be quicker. But a long audit on a sound machine that reconnects a few times would then be abandoned, and its sweep would exit 106.

**Test.** `an_audit_ends_beside_another_machine_that_keeps_joining_with_it_and_delivers_nothing` now allows 150 s of virtual time and no longer an hour. It was seen to fail with the fix switched off.
Three tries of the tester's case with `--wall-limit 30m` ended after 52, 56 and 84 s. Only about every second try used to stall.
