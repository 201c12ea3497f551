# G6: Retention deletes the sweep that ended last

Status: fixed

**Found by** a tester of suspected losses.

**How it showed.** With `keep_sweeps = 2`, a night that ended after two later submissions was deleted within a minute.

**Cause.** Sweeps were ordered by the ledger's clock, which moves once a minute, and then by submission.

**Fix.** Each sweep stores its place among the endings, which breaks the tie. A leader that was paused also counted the whole
pause towards `keep_days`; it now counts two minutes at most. That part has no test.

**Test.** `retention_keeps_the_sweeps_that_ended_last`.
