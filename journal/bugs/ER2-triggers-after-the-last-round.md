# ER2. Triggers that go on overlapping after the scenario has ended are judged for only 16 more rounds

Status: limit

**Found by** a second reader of the fixes, a model, by reading.

**How it showed.** An event after the scenario's return made a monitor set a deadline. The run ended before that, and passed.

**Cause.** AA7's fix prolonged a run for responses, and not for a monitor's later alarms, which may be mere ticks.

**Fix.** An alarm that is set at an event now prolongs the run as a response does. Such runs get longer, so their hashes change. One that is set at another alarm is a tick. So are the discovery kit's, since its duties always overlap.

**Test.** `an_alarm_that_an_event_sets_after_the_return_is_judged` in `seedbed-sim`, which failed before the fix, and the model of scenarios.

**What is left.** A heartbeat, or a tick, has a deadline pending at every moment, so a run that waited for them all would never end, and one that failed for the last would fail every correct node.
Whatever is cut off was triggered after the scenario and all its windows had ended. A report counts those deadlines under "Reached", which `the_deadlines_that_the_end_of_a_run_cuts_off_are_counted` tests. The case is `tests/open-bugs/scenarios/overlapping-triggers.sh`.

Class: missed catch.
