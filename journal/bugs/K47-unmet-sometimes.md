# K47. An unmet `sometimes` was green in two ways

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was excused whenever every run had a known failure. And one in a helper function was unknown if no run reached it.

**Cause.** The excuse guessed that the failure was to blame. The attribute read only the function that it stands on.

**Fix.** An unmet `sometimes` has an id to list, and no other excuse. A team whose every run has a known failure may have to list some.

The attribute also registers the names in functions and methods that only this scenario uses. At first it read only private functions of its own file. It now counts
uses by name over the scenario's crate ([TL2](TL2-unrelated-file-drops-a-sometimes.md)), so public helpers and those of `common/mod.rs` count too. That also mends a false alarm: a private function that a
child module's scenario used as well was taken for this one's own. The crate is parsed once for all its scenarios.

A function that others use too now counts with the checks that every call reaches: those that are statements of its body, before any `return` or `?`. If no run reaches one of those, the branch that was not taken is the scenario's own. A type's functions are left out, since their names may be another type's.

**Still open:** a `sometimes` that no run reaches, inside a branch of a function that several scenarios use, in a type's shared function, or in another crate. For the first, no fix is possible from the source. Take
`if has_restarted { sim.sometimes(…) }` in a shared function. A scenario without restarts rightly never reaches it, and one whose restarts a mistake has turned off
wrongly never does, and the two can be the same text. Demanding it fails the first. Demanding it of some scenario of the sweep fails any test or suite that runs only the first. The
attribute's `sometimes = […]` says which is meant.

**Test.** `a_sometimes_that_never_held_is_excused_only_by_its_own_id`, `a_sometimes_that_no_run_reaches_is_unmet`, and the tests of `helpers.rs` in `seedbed-macros`. A shared
function is kept as a case that is expected to fail.
