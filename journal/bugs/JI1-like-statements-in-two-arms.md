# JI1. A listed id passed to an identical statement in another arm, branch or `impl`

Status: fixed

**Found by** a tester, with one `unwrap()` statement in two arms of a `match`, and by a reader of the journal, with an `if` and its `else`.

**How it showed.** Fixing one renamed the other, and a listed id passed to a new bug in the other branch.

**Cause.** The heads of a line's blocks counted only while it had a twin. The first fix added the names of arms, and left `if`, `impl` and the inside of patterns.

**Fix.** All heads always count. See [the design](../sites-from-tokens.md).

**Cost.** Editing a condition around a listed panic changes its id.

**Test.** `no_site_passes_to_a_like_statement_under_other_heads`.
