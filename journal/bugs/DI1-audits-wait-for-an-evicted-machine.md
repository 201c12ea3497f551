# DI1. Audits wait for an evicted machine

Status: fixed

**Found by** a tester of the fleet's records, a model. A tester of the operator's tools found it too, as DJ7.

**How it showed.** After one of two connected machines was evicted, a sweep of two tiny runs took 65 s.

**Cause.** Its sessions ended like those of a lost machine, which is expected back.

**Fix.** The dispatcher remembers which machines it expects, and an eviction takes one off that list, even if it was lost first. The next leader is told to expect one machine. A sweep that has had the evicted one abandons its audits at once.

**Test.** `no_audit_waits_for_an_evicted_machine`.

**Cost.** None. A new leader that misses a second machine does not know its name, so it still waits for that one.
