# W3: A failure that was stored is dropped, and the sweep is green

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** A run failed a new check on one machine, whose worker died after its alarm was stored. On another it failed a
known check. The sweep was green.

**Cause.** The ledger compared an alarm only with a pass. It dropped the alarm when a `fail` was saved, ignored one that came
later, and kept only a run's first.

**Fix.** An alarm and a `fail` are compared whichever comes first, and the verdict gets a mismatch that names the alarm's check. A
run keeps two alarms that differ, which is enough, since no verdict can agree with both. A paused sweep takes alarms too.

The design gave alarms a signature. That was not needed: a log's hash is stricter. A search's alarm has the hash of another
example than its verdict, so it is compared with the verdict's checks and with the run's other alarms. The mismatch is final at
once, and no dispute locates it, because that would replace the check's name. A failing run's row is about 100 bytes larger.

The like mistake in `seedbed run`, between two tries of one run, is in the runner's `Tries`.

**Test.** `a_failure_gets_a_mismatch_from_any_alarm_that_had_another_log`,
`a_searchs_alarm_is_compared_with_its_checks_and_its_other_alarms` and `a_paused_sweep_keeps_an_alarm`.
`commands_of_format_2_keep_their_meaning` shows the old rule.
