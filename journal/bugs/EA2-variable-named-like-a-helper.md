# EA2. A correct scenario with no `sometimes` fails as unmet if a loop or pattern variable has the name of a helper

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**New with 846588e8.** It passed before.

**Promise.** checks.md: the attribute demands the names in the scenario and in the functions that it mentions.

**How it showed.** The crate has `fn phase(sim, name: &str) { sim.sometimes(name, ..) }`, which only another scenario calls. A scenario that says `for phase in 0..3 { .. }` or `event!(phase if ..)` now exits 100 on every sweep, with ``any `sometimes` with a computed name`` unmet. It has no `sometimes` at all, and the report does not name the variable.

**Control.** The same loop with the variable `round` passes.

**Cause.** `passed_on` in seedbed-macros/src/helpers/names.rs takes every uncalled *mention* of a name-taking helper for that helper being passed on. `scan` hides only a function's parameters and the variables of a plain `let`, so those of `for`, `match`, `if let` and closures count as mentions. That was harmless before, since such a helper had no name of its own to demand.

**Fix.** A bare name that any pattern of the same item binds is not taken for a helper that is passed on.

**Test.** Four rows of the macros' table of uses of a helper. They were not run without the fix. The tester's case is right now.
