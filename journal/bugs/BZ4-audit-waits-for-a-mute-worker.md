# BZ4. A worker that had the build and could deliver no result held an audit without end

Status: fixed

**Found by** a tester of the fixes, a model. It is what the fix of [BR10](BR10-new-sessions-make-leases-young.md) left.

**How it showed.** One of two machines lost large packets, and joined again every 1.3 s. After 300 s an audit was still pending, and the sound worker had repeated it several times.

**Cause.** An audit that matches on its run's own machine is queued once more, and abandoned at the second such match. Any worker that joined with the audit cleared the mark of the first, since it might be about to send an old match again.

**Fix.** Only a worker on that machine clears it. A match from any other is never taken for the second.

**Test.** `an_audit_ends_beside_another_machine_that_keeps_joining_with_it_and_delivers_nothing`, which was seen to fail with the fix switched off. The tester's case is right now.
