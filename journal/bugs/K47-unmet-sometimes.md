# K47. An unmet `sometimes` was green in two ways

Status: limit

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was excused whenever every run had a known failure. And one in a helper function was unknown if no run reached it.

**Cause.** The excuse guessed that the failure was to blame. The attribute read only the function that it stands on.

**Fix.** An unmet `sometimes` has an id to list, and no other excuse. A team whose every run has a known failure may have to list some.

The attribute [demands every name that the scenario may reach](../finding-sometimes.md) in its crate, even in a shared helper's branch, and `sometimes_if_reached` waives one. A run that reaches a literal name which the
attribute could not see is refused until it is declared.

**The limit:** a name that no run has ever reached, and that is in another crate, in a constant or an argument, or in a function that a macro writes. An attribute gets tokens before names are resolved, and the executable does not say
which scenario can reach a call. Counting users by name was tried for a release, and gave [TL2](TL2-unrelated-file-drops-a-sometimes.md) among others. A name that is computed exists only once it is reached.

**Test.** `a_sometimes_that_never_held_is_excused_only_by_its_own_id`, `a_sometimes_that_no_run_reaches_is_unmet`, `known::sometimes`, and the tests of `helpers.rs` in `seedbed-macros`.
