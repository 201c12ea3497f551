# BF8. Panics in the arguments of any function called `within` share an id, or cannot be listed

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** "So two places have two ids" (`internals/verdicts.md`). The table of unknown sites in `failures.md` has no such cause.

**How it showed.** A node called its own `within(a[i], b[i])`. The panic of `a[i]` was listed, and that of `b[i]` then exited 0. With each argument on a line of its own, the site is unknown and no list excuses it. Every time.

**Control.** With the function named `inside`, the second panic gives 100. Release 0.4.0 passes the script.

**Cause.** `Reader::read_statement` (`seedbed-macros/src/sites/statements.rs`) skips the brackets after every `within`, and not only after a wait's. That includes whole blocks, as in `within(limit, async { … })`.

Class: wrong pass, and wrong failure. Trigger: a function or method of the user's with that name.

**Fix.** Only a `within` after a `wait` in its statement is skipped.

**Test.** `no_site_passes_to_a_like_statement_under_other_heads`.
