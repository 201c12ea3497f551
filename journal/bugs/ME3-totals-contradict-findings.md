# ME3. The report counted runs that were cut short as failed

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** A red "fail 4" stood above no FAIL card. A KNOWN card led to a page headed FAIL, since the page of the same run, as one that was cut short, replaced it. The card of an inconclusive run gave no reason.

**Fix.** The totals and the table of scenarios count those runs as "cut short". Such a page is headed KNOWN, and says why its run was cut short. An inconclusive card has the reason of its last attempt.

**Test.** `the_page_of_a_sweep_that_is_only_inconclusive_shows_no_failure_and_gives_each_reason`.
