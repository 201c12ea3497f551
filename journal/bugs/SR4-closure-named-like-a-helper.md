# SR4. A local closure with a helper's name makes a scenario with no `sometimes` unmet

Status: fixed

Found in 0.5.0 by a second reading of the open bugs. Class: wrong failure, model-labelled.

**Cause.** The attribute took `note("hello")` for a call of a function `note` elsewhere in the crate, which passes its argument to `sometimes`.

**Fix.** It follows no names. A helper is [given its goal](../finding-sometimes.md) by the scenario.

**Test.** `a_goal_is_demanded_of_the_scenarios_that_run_its_function_and_of_no_other`. Release 0.5.0 exits 100 on that scenario.
