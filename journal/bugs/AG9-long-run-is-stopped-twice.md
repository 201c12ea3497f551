# AG9. After a failover, small sweeps stop a long run a second time

Status: fixed

**Found by** the tester who checked clients' records, a model, in 0.4.0.

**How it showed.** A long run made way for a small sweep. After a failover it made way for another, and lost its work again.

**Cause.** Only the leader's memory said which jobs had made way.

**Fix.** The ledger has them, and an attempt is stopped only once it does. That costs one write before each stop. A new leader still times the attempts that it
inherits from its takeover, so the one stop of such a run may come late in it.

**Test.** `no_run_is_stopped_twice_whenever_leaders_change`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.

**What is left:** FR5.
