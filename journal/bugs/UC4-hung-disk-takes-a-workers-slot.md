# UC4: A worker's hung disk held sweeps open beside a sound worker

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** Once a run failed on a worker whose syncs never returned, its slot was gone for good. Audits that went there took 180 s each, a flaky run never ended, and the worker could not be drained.

**Cause.** The slot's own thread wrote the alarm to the disk, beyond the reach of any limit.

**Fix.** Another thread writes it, and the slot goes on once the disk or the leader has it. A time limit was the other way, and would have let a slot go on with its alarm only in memory. A slot has one write under way
at most, so threads do not pile up. It costs a thread for each alarm.

A worker's disk on which reads hang too, after its build was cached, is [UG4](UG4-worker-on-a-silent-file-system.md).

**Test.** `a_hung_disk_holds_up_no_slot_whose_alarm_the_leader_has_saved`, which fails without the fix. The tester's two cases are now right.
