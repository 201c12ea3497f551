# AA7. A trigger that came after the scenario had returned was never judged

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** A scenario opened a window of 10 s and returned. A request at 8 s, with a limit of 3 s, was never answered. 20 of 20 runs passed.

**Cause.** Only deadlines that were set before the return prolonged the run.

**Fix.** A deadline of a response or of a monitor that is pending when a window opens or closes prolongs it too. A run that would end then goes on for the responses that are owed, up to 16 times. Triggers that always overlap must be cut off somewhere, and the
last are not counted as judged. A monitor gets no such rounds, since its alarm may be a mere tick. Such runs get longer, so their hashes change.

**Test.** `a_trigger_in_a_window_that_outlasts_the_scenario_is_judged` in `seedbed-sim`, which failed before the fix, `a_run_goes_on_for_triggers_that_overlap_but_not_for_ever`, and the model of scenarios. The second replaces a test that expected the wrong pass.
