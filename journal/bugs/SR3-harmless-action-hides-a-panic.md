# SR3. An action that changes nothing for a halted node hides its panic

Status: fixed

**Found by** a second reader of 0.5.0, a model. Class: wrong pass.

**Cause.** A crash does not run a halted node into a fault that it would never have seen ([EA1](EA1-crash-runs-code-that-never-ran.md)). Every impairment, reset or fault of a disk counted as one, whatever it changed.
A failed check used the same rule, though its node lives on. That brought [EA5](EA5-known-check-hides-a-panic.md) back.

**Fix.** An action counts only if it changes what a call would answer: the skew, the error of sends, the misconduct, whether the disk is full, or a connection. Before a failure the rest of the turn is always run.

**Test.** `halts::an_action_that_changes_no_answer_hides_no_panic` and `the_end_of_the_scenario_hides_no_panic_in_the_rest_of_a_turn` in the canaries.
