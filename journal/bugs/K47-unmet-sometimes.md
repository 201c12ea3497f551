# K47. An unmet `sometimes` is green if it stands in another crate, and no run has ever reached it

Status: limit

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was excused whenever every run had a known failure. And one in a helper function was unknown if no run reached it.

**Cause.** The excuse guessed that the failure was to blame. The attribute read only the function that it stands on.

**Fix.** An unmet `sometimes` has an id to list, and no other excuse. A team whose every run has a known failure may have to list some.

The attribute [demands every name that the scenario may reach](../finding-sometimes.md) in its crate, even in a shared helper's branch, and `sometimes_if_reached` waives one. A run that reaches a literal name which the
attribute could not see is refused until it is declared.

It follows a name through the crate's constants, through variables, and through the arguments of helpers and macros. Having the compiler evaluate the constant was rejected, since a helper's path need not resolve where the scenario stands.
If it cannot read some name and none is declared, it demands that a run reaches at least one such name.

**The limit:** a name that no run has ever reached, and whose call is in another crate or in a function that a macro writes, or that is computed beside another which is reached or declared. An attribute gets tokens before names are resolved, and the executable does not say
which scenario can reach a call. Counting users by name was tried for a release, and gave [TL2](TL2-unrelated-file-drops-a-sometimes.md) among others. A name that is computed exists only once it is reached.

**Test.** `a_sometimes_that_never_held_is_excused_only_by_its_own_id`, `a_sometimes_that_no_run_reaches_is_unmet`, `known::sometimes`, `a_name_is_followed_through_constants_variables_and_arguments`, which was not run without its fix, and the tests of `helpers.rs` in `seedbed-macros`.
