# L7: After a flush fails, a coordinator never retries, and ignores SIGTERM

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A slow flush found the disk full while four memtables waited. The coordinator said that it was retrying, and
never did.

**Cause.** fjall holds a write in a loop until fewer memtables wait, and does not notice that its workers have failed. That thread
kept the store open, and nothing limited the wait for it.

**Fix.** A write now waits in our own loop, which begins sooner than fjall's and ends when the database has failed. Writes so wait
at two sealed memtables and not four; the effect on throughput was not measured. A coordinator that is told to stop also gives its
store only 30 s to close, which has no test.

**Test.** `a_coordinator_recovers_from_a_flush_that_fails_while_writes_wait_for_it`.
