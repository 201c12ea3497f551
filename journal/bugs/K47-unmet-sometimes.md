# K47. An unmet `sometimes` was green in two ways

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was excused whenever every run had a known failure. And one in a helper function was unknown if no run reached it.

**Cause.** The excuse guessed that the failure was to blame. The attribute read only the function that it stands on.

**Fix.** An unmet `sometimes` has an id to list, and no other excuse. A team whose every run has a known failure may have to list some.

The attribute also reads its own file, and registers the names in private functions that only this scenario uses.

**Still open:** a `sometimes` that no run reaches, in a function that is public, in another file, or used by several scenarios. Demanding those was
tried on paper and fails correct tests: `if restarts { sim.sometimes(…) }` in a shared function is rightly never reached by the scenario that passes
`false`, and nothing in the source tells that from a branch that a bug has closed. The attribute's `sometimes = […]` says which is meant.

**Test.** `a_sometimes_that_never_held_is_excused_only_by_its_own_id`, `a_sometimes_that_no_run_reaches_is_unmet`, and
`only_a_function_that_nothing_else_uses_is_the_scenarios_own`.
