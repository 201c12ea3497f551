# AI1. Coordinators that are 270 ms or more apart save nothing once a build has been submitted, and look well

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** With a round trip of 350 ms and no loss or cap, no verdict was saved in 210 s.

**Cause.** A socket kept in flight what it had delivered in 100 ms plus its round trip, of which it counted at most 200 ms. On a
longer path the window shrank to 32 KiB, and AI2 followed.

**Fix.** A round trip of up to 1 s counts, with half as much again for the window to grow on. The cap was there because a socket
would take its process's own queue for distance. So the round trip is now kept for each host, and cannot rise while the process is
filling a link.

**Test.** `a_window_grows_on_a_wide_link_however_long_that_is` and `a_distance_grows_only_while_this_process_fills_no_link`.
