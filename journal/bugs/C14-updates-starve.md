# C14. The reference node never published under fast updates

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** With an update every 2 ms and syncs of 5 ms, it failed `command-takes-effect`.

**Cause.** It published only when the newest record's sync ended, and there was always a newer one.

**Fix.** Each record is published when its own sync ends.

**Test.** `updates_may_come_faster_than_syncs_end`. The tester's case fails on 4d099a0; this test was not run against that code.
