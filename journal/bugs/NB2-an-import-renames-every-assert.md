# NB2. A `use` in any file changed the id of every `assert!`

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong failure. No release had it.

**How it showed.** `use pretty_assertions::assert_eq;` in a file that was not even compiled made every `assert_eq!` a shared site, with a new id. `impl Iterator + use<'_>` did the same to `assert!`.

**Cause.** The build guessed from the tokens of all files which of the standard library's names another macro had taken.

**Fix.** A call is judged by its own tokens alone. Reading imports by scope was weighed, but it cannot see `#[macro_use]` or `cfg`, and a new import would still change ids.

**Cost.** A macro that is named like one of the standard library's counts as one place, as a helper does. If it has two panics in the same words, an entry for one covers both.

**Test.** `no_other_item_makes_a_call_shared`.
