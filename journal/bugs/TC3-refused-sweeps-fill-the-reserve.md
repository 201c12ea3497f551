# TC3: Refused sweeps leave their builds on a low disk

Status: fixed

**Found by** a tester of the fleet under faults.

**How it showed.** Eight jobs were refused for want of space, and their builds took the free space from 99 MiB to 14 for an hour.

**Cause.** The leader asked for the build before it looked at the sweep.

**Fix.** It first answers a sweep that exists or was deleted, and refuses a new one on a low disk. A submission costs one more
read.

**Test.** `a_refused_sweep_uploads_nothing_and_a_deleted_ones_build_is_said_to_be_gone` covers a key that is taken. The low disk
is refused in the same place.
