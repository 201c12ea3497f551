# OC5. On a full disk, a deleted sweep's verdicts wait for ever

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** The disk filled and the sweep was deleted. Its worker could not drain, and the status said that writes were waiting.

**Cause.** Every verdict waited for room, even one that the ledger would only refuse.

**Fix.** Only those of open sweeps wait. Alarms can still queue behind those, and stay on their workers' disks meanwhile.

**Test.** `on_a_full_disk_the_verdict_of_a_sweep_that_has_ended_does_not_wait`.

**Cost.** None.
