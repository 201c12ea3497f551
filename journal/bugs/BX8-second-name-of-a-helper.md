# BX8. Of two names that one helper is given, the second `sometimes` or `after_each` is green although no run reaches it

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** checks.md: the attribute "demands each name that is a literal, or comes from one through a constant, a variable or a helper's argument", so "one in a branch that no run takes is unmet". So is the trigger of an `after_each`. All names here are literals, and in the scenario's own crate, so this is not K47 or GS1.

**How it showed.** `exchange(sim, "a request completes", "a retry completes")` has a `sometimes` for each argument, the second in a branch that no run takes. The status is 0, and the report does not mention it. Two `after_each` do the same.

**Control.** A helper that takes only the rare name gives 100.

**Cause.** `Crate::name_given` (`seedbed-macros/src/helpers/names.rs`) gives one argument for a call, by `find`. Within the helper, `names_given_to` drops every name that is a parameter, since "whoever calls this code names the others". So the second is not even counted as computed. For the same reason a helper that is called through a variable, as in `for step in [helper] { step(sim, "name") }`, is green too.

**Fix.** Every parameter that a helper makes a name is followed. A helper that takes names, and is mentioned without being called, demands a computed name.

**Test.** `every_name_that_a_helper_is_given_is_demanded` in the macros. It was not run without the fix. The tester's case is right now.
