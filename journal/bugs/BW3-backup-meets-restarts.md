# BW3. A round trip that keeps rising and falling restarts Raft each time, and a long backup fails

Status: fixed

**Found by** a tester of the fixes, a model. Class: small.

**Promise.** P254: coordinators serve with round trips under 750 ms. No coordinator is down or cut off here.

**Caused by the fix:** yes, by that of BR2 (timeouts shrink again). A build from before it wrote the same backup under the same faults, in 113 s (1 of 1).

**How it showed.** The round trip among three coordinators is 560 ms for 14 s, and then 0 for 14 s, by turns. The client reads 400 kB/s, so a backup of 26 MiB takes 70 s.
Each coordinator logged `changing the timeouts` 8 to 11 times. One run exited 1 after 122 s with `the backup lost its coordinator 5 times`. The other had not ended after 154 s, when I stopped it.

**Control.** With 300 ms in place of 560, nothing is started again, and the backup takes 70 s.

**Cause.** `watch_distance` shortens the timeouts after 6 s, as readily as it lengthens them, so every change costs an election. `stop_serving` cancels `incarnation.ended`, and `serve_backup` stops
on that, although its snapshot is confirmed already and the store stays open. By reading, `serve` drops a peer's copy or install of a snapshot in the same way, so a long one might never end.
Transfers could end only when the store closes, or shortening could wait longer each time.

**Fix.** A backup and a peer's copy end only when the store closes. An install needs Raft at both ends, so Raft also starts again less often: once a delay has come back within ten minutes, the timeouts shrink only
after a lull that is twice as long as the last. They still grow as readily as before.

**Cost.** After such a delay, failovers stay slow for up to twenty minutes.

**Test.** `a_backup_goes_on` and `a_peers_copy_goes_on_and_keeps_no_store_from_closing` failed before the fix, and `a_delay_that_keeps_coming_back_leaves_the_timeouts_long` with it switched off. The tester's case is
right now: the backup took 73 s, against 71 s in the control, and each coordinator changed its timeouts three times.
