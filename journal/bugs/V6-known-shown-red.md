# V6. The report showed a green PASS above a red count of failures

Status: fixed

**Found by** a tester of the pages.

**How it showed.** Only the tab's title said that they were known.

**Cause.** The totals did not tell known failures apart.

**Fix.** They have a count of their own, in grey. The totals still add up.

**Test.** `the_page_counts_known_failures_apart`. It was not run against the old code.
