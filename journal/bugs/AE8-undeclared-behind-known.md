# AE8. A known failure switched off the guard on undeclared `sometimes`

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** Every run of a scenario failed a listed window and reached a name that the attribute lacked. It was green.

**Cause.** Only a run that passed was checked.

**Fix.** A run that failed is refused too.

**Test.** `a_run_that_fails_must_declare_its_sometimes_too` in `seedbed-sim`. It was not run without the fix; the reviewer's case showed the bug.
