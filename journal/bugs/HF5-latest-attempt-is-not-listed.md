# HF5. An attempt that began a moment before its worker and the leader vanished may not be listed

Status: open

It is merged into [G7](G7-failure-dies-with-its-worker.md), which says what is promised.

**Found by** a developer and a second reader, both models. Class: small.

**How it showed.** `an_attempt_whose_worker_vanished_with_the_leader_is_listed` failed once, at a load of 120 on 32 cores. The run still gets its one verdict.

**Cause,** by reading. No lease waits for the record of which jobs a worker has started, and a record is put off while the worker's last one is being written.

**Fix.** None. A lease would have to wait for a write, and a worker that has no leader would still start its queued jobs unrecorded.

No case: the test above showed it once under load, and nothing shows it on demand.

**Left to try.** Record a lease before sending it.
