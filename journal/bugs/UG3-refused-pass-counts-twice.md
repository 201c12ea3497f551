# UG3: A refused pass uses two tries if its worker reconnects

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** A flaky run had an alarm, and then passed. Its worker missed the confirmation and reported again, and the one attempt was listed twice. The run can so end as `inconclusive` a try early. It never passes.

**Cause.** The leader drew the listing's id at random, since a report of a verdict had none.

**Fix.** The worker draws an id for each verdict, and keeps it when it reports again. That is work protocol 5. An id from the verdict's bytes was examined. Two passes differ only in their processor time
and memory, so where those are coarse a run that kept passing would never use up its tries. That hang would be worse.

**Test.** `a_refused_pass_that_is_sent_again_uses_one_try`.
