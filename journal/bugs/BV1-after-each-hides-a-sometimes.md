# BV1. An `after_each` now hides a `sometimes` that no run reaches, so a red scenario has turned green

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**Caused by the fix** fcb8d6f0 (BP8). The first three below are judged rightly at a2b645f4.

**Promise.** checks.md: the attribute demands each name "that is a literal, or comes from one through ... a helper's argument", "so one in a branch that no run takes is unmet". CHANGELOG: so is a computed one (K47).

**How it showed.** The node never elects a leader.

| Scenario | Before | Now |
| --- | --- | --- |
| `two_names`: a helper takes a name for its `after_each`, and another for a `sometimes` in a branch that no run takes | unmet | **PASS** |
| `computed`: `after_each(&format!(..))` is reached, and `sometimes(&format!(..))` is not | unmet | **PASS** |
| `one_name` (correct): a helper gives its one name to an `after_each` and then to a `sometimes`, and both are met | PASS | **exit 2**, "reaches a `sometimes` that its attribute cannot see" |

Also new: a method of the user's own type that is called `after_each`, as in `Hooks.after_each(|| ())`, leaves "any `sometimes` with a computed name" unmet (PASS before). That one is like AA36, and is not in the script.

**Control.** The first two without the `after_each` are unmet.

**Cause.** `name_given` (`seedbed-macros/src/helpers/names.rs`) gives only the first name that a helper passes to a check, and an `after_each` now takes that place. And `AfterEach::within` calls `demand`, which meets the single `COMPUTED_SOMETIMES` with any undeclared name. By reading, an `after_each` in another crate's helper meets it too.

**Fix.** The names of the two methods are followed apart, and an `after_each` no longer touches the demand for a computed `sometimes`. That leaves [GS1](GS1-computed-after-each-in-a-branch.md).

**Test.** `the_trigger_of_an_after_each_is_demanded_like_a_sometimes` has a helper with both names. It was not run without the fix.
