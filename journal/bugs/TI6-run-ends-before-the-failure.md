# TI6. A run that ends before the failure's time counts as a fix

Status: fixed

**Found by** a tester of the simulator's core.

**How it showed.** A window failed at 40 s. With its default length cut from 60 s to 30 s, `--adapt` passed, `--bisect` called the commit good, and the kept regression was green.

**Cause.** An early end counted only if the run failed or did not finish.

**Fix.** A true fix often ends a run sooner, because a wait is met sooner. So an artifact says how many waits the nodes had ended, and when the last was. If its check is now judged for less time, that must be because the nodes ended one more wait,
or as much time must follow the last one. Otherwise the schedule is stale. Storing the parameters' defaults was rejected: it misses a constant, and a new default may be the fix.

A scenario that polls has no waits in its log. Its `check` may therefore come sooner if the latest event or value before it is not among the stored ones. This errs both ways, and neither was measured. A shortened scenario with such a
check passes if its nodes keep saying new things, and a polling scenario whose window a fix ends sooner is stale.

This rule refused some true fixes (TO1), and missed a shortened scenario that ends with a wait (TO2).

**Test.** `edits::a_scenario_with_less_time_or_other_numbers_confirms_no_fix`, and for the true fix `edits::a_fix_may_end_a_wait_sooner_and_fail_a_check_of_the_same_instant_for_want_of_nodes`. The tests were not run without the fix. The tester's scripts were wrong before it, and are right now.
