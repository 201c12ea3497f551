# UG3: A refused pass uses two tries if its worker reconnects

Status: open

**Found by** a tester of the fleet.

**How it showed.** A flaky run had an alarm, and then passed. Its worker missed the confirmation and reported again, and the one attempt was listed twice. The run can so end as `inconclusive` a try early. It never passes.

**Cause.** The leader draws the listing's id at random, since a report of a verdict has none.

**Fix.** None, and none was built, for want of time. The sound one is an id in the report, which changes the work protocol. An id from the verdict's bytes was examined. Two passes differ only in their processor time
and memory, so where those are coarse a run that kept passing would never use up its tries. That hang would be worse.

**Test.** The expected failure `ledger/refused-pass-counts-twice.sh`.
