# AB5. An exhaustive test's fix was confirmed by three searches

Status: fixed

**Found by** a reader of the commits.

**How it showed.** By reading. A bug that is left in half of the seeds passed once in eight.

**Cause.** A special case for failures that twelve searches of twelve had, made to save time.

**Fix.** It is deleted. Searches count as other runs do.

**Cost.** Confirming takes at least 15 whole searches, or 36 for a regression that 0.4.0 measured.

**Test.** `searched::a_failure_that_every_search_finds_needs_fifteen_to_confirm_its_fix`.
