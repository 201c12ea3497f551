# GH6. `/run` and `/dev/shm` share the disk's faults

Status: fixed

**Found by** a tester of 0.5.0, a model, who left it as a lead. Class: wrong failure.

**How it showed.** Under `full_disk` and `failed_sync`, a write, a `mkdir` or a sync failed there. On Linux they are file systems of their own.

**Cause.** The faults asked only the time.

**Fix.** They also ask which file system holds the inode.

**Test.** `crashes::no_fault_of_the_disk_touches_what_is_in_memory`. It failed without the fix, and is the first case.
