# BX9. An `after_each` with a literal name is green in a branch that no run takes, if its helper also gets a closure of two parameters, or is nested

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** checks.md: the attribute demands each name that comes from a literal through "a helper's argument", and so the trigger of an `after_each`. GS1's remedy, "give it a literal name", is followed here.

**How it showed.** The scenario calls `commits(sim, "commits", |one, other| one != other)` once it has seen a leader, and no node is ever elected. The status is 0. So it is if the helper is a function or a closure inside the scenario's body. With `sometimes`, the same call is wrongly refused with status 2, as a name "that its attribute cannot see".

**Control.** With a named function in place of the closure, the status is 100.

**Cause.** `name_given` (`seedbed-macros/src/helpers/names.rs`) finds the argument by counting from the end. `sometimes.rs` splits the arguments at every comma, so `|one, other|` counts as two. The name is then taken for a computed one, which 650c8892 no longer demands for an `after_each`. A nested helper's parameter is not followed either.

**Fix.** Arguments with a `|` or a `<` are split by `syn`. The name of a nested helper counts as computed, and is demanded since [GS1](GS1-computed-after-each-in-a-branch.md).

**Test.** `every_name_that_a_helper_is_given_is_demanded` in the macros. It was not run without the fix. The tester's case is right now.
