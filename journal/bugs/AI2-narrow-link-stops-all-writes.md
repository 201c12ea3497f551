# AI2. If followers get under about 200 KiB/s, one upload stops all writes, and the cluster looks well

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** Five coordinators shared 4 Mbit/s. No verdict was saved in 120 s.

**Cause.** An append had a fixed time for its size, however steadily it arrived, and then began again.

**Fix.** A coordinator sends heartbeats while a request is arriving, and its caller limits only silence. Replies and the chunks of
builds are treated alike. `cluster status` says when writes have waited 5 s with none saved.

**Test.** `a_write_that_takes_long_to_reach_the_followers_is_saved`, which failed before.
