# L15: A backup does not go through a follower

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** A client that could not reach the leader could list sweeps but not back up.

**Cause.** Only sessions were forwarded.

**Fix.** A follower joins a backup's caller to the leader, if the caller is still there after 1.25 s. Coordinators may use the
backup service for that; they hold all of its data anyway.

**Test.** `a_worker_and_a_client_that_cannot_reach_the_leader_work_through_a_follower`.
