# BQ7. The ready adapter panicked if `query_timeout` was `Duration::MAX`

Status: fixed

**Found by** a tester of the discovery kit, a model. Class: wrong failure.

**How it showed.** Every run failed `scenario-completes` with "overflow when adding durations".

**Cause.** The profile's `lookup_deadline` was a plain sum.

**Fix.** It takes at most a hundred request deadlines of the timeout, and no less than 1,000 s. With no bound, a lookup that hangs would keep its run going for ever. The kit's own sums of a profile's durations no longer overflow.

**Test.** `lookups_may_have_no_timeout`, which was not run without the fix.
The tester's script was run again, and is right.
