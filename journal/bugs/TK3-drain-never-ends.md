# TK3: A worker that the cluster refused could never finish its drain

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** A busy worker whose key had been revoked got SIGTERM, and drained for ever. So did a worker of 0.2.0 once the coordinators had been upgraded, which is the order that the manual gave.

**Cause.** A drain waits for confirmations, and no coordinator would give them.

**Fix.** A draining worker whose attempts have ended exits 1, and says why, if a majority of the coordinators refuse it. Its alarms stay on its disk. A released worker cannot
be changed, and an unknown protocol may only be an upgrade that is under way, so the manual now drains the workers before the coordinators are upgraded.

**Test.** `a_drain_ends_once_the_cluster_refuses_the_worker`. It was not seen to fail; the tester's script was. That script is right now for the revoked key. Its other half follows the old manual with a
worker of 0.2.0, and stays wrong.
