# YB6. The pages gave a false reason for a listed `sometimes`

Status: fixed

**How it showed.** `report.html` and `summary.md` said that every run had a known failure, although all had passed. Neither said how many runs known failures had ended, or which ids were outdated.

**Cause.** Each had sentences of its own, from before such a check had an id.

**Fix.** They print the terminal's lines.

**Test.** `a_known_wait_that_ends_every_run_is_no_pass_unless_its_entry_says_so`.
