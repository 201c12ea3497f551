# DB5. A stale regression was green in a suite if `cargo test` had found it

Status: fixed

**Found by** a reviewer of the design, a model.

**How it showed.** The scenario lost the fault that the bug needs. The suite gave 106 if a command had found the failure, and 0 if a test had.

**Cause.** The doubt about the kind of build took the place of the graver one, and the command turned it into a note.

**Fix.** No doubt is a note any more. A suite [judges as a test does](../one-judge-of-kept-regressions.md): it compiles the failure's own kind of build and tries that too, or gives 106.

**Test.** `kept::a_suite_is_not_green_with_a_regression_whose_own_kind_of_build_it_cannot_try`.

**Cost.** A suite compiles a second build for a regression that `cargo test` found.
