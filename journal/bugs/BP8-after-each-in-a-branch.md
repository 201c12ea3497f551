# BP8. An `after_each` in a branch that no run took was green

Status: fixed

**Found by** a tester of the simulator's core, a model.

**How it showed.** A scenario added its `after_each` once it had seen a leader. The node never elected one, and nothing was unmet.

**Cause.** Only the line itself made the demand for a trigger. The attribute looked for `sometimes` alone.

**Fix.** It finds both by the same rules, apart from a computed name, which is [GS1](GS1-computed-after-each-in-a-branch.md).

A scenario that switches its `after_each` by a parameter now needs `sometimes_if_reached`, as with a `sometimes`. That stopped two scenarios of the project's tests, and the control of an older tester's case, `many-responses.sh`. With `sometimes_if_reached` added, a copy of that passes its control and is right.
Telling such a branch from one that depends on the run would be a guess from tokens, and a wrong guess would be a pass.

**Test.** `every_goal_of_a_scenario_is_unmet_until_a_run_meets_it`. Only the scenario's own function is [read now](../finding-sometimes.md#let-the-compiler-say-it), so a helper's `after_each` is demanded once a run reaches it.
