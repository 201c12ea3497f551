# CI5. A test of a failing flush hung on an overloaded machine

Status: fixed

**Found by** `a_coordinator_recovers_from_a_flush_that_fails_while_writes_wait_for_it`, which failed once at a load of 280 on 32 cores.

**How it showed.** It waited 120 s for the disk to fail.

**Cause.** The test was wrong. It wrote until one write took a second, and took that for a write that waits for the hung flush. A write that
is merely slow ended the loop before any flush, so no sync was left to fail. This comes from reading; the failure was not repeated.

**Fix.** A late write ends the loop only once a sync of the flush is seen to hang. The test now also fails if no write is ever held up, which the
old one let pass. The product did not change.

**Test.** That test. It hangs when the store's own wait for flushes is removed.

**Review.** A tester who did not write the change read it, and ran nothing. The old test was wrong, and the new one is stricter. A write that is merely slow while the flush hangs
still ends the loop, as before.
