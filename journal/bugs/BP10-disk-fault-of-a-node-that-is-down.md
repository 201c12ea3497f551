# BP10. A declared fault of a disk was dropped if its node was down

Status: fixed

**Found by** a tester of the simulator's core, a model.

**How it showed.** A scenario declared a restart, and a full disk that began during the downtime. A node that panics on a full disk at its start passed.

**Cause.** The step demanded a node that is up, as a strategy's does.

**Fix.** A declared one needs only a node that is present, as a declared impairment does. It costs nothing.

**Test.** `full_disks::a_declared_fault_of_a_disk_begins_while_its_node_is_down` in the canaries. It was not run without the fix, but the tester's case failed before it.
The tester's case is right now.
