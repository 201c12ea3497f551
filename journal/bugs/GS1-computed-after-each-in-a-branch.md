# GS1. An `after_each` with a computed name is green in a branch that no run takes

Status: fixed

**Found by** the developer of the fix of [BV1](BV1-after-each-hides-a-sometimes.md), a model, as what that leaves of BP8. Class: wrong pass.

**Cause.** The attribute cannot read the name, so only the line itself makes the demand.

**Tried.** Sharing the demand for any computed `sometimes` let either kind meet it for the other.

**Fix.** It has a demand of its own, which any `after_each` with an undeclared name meets. A method of that name with fewer than three arguments is the user's own.

**Test.** `every_goal_of_a_scenario_is_unmet_until_a_run_meets_it`. Only the scenario's own function is [read now](../finding-sometimes.md#let-the-compiler-say-it), so a helper's `after_each` is demanded once a run reaches it.
