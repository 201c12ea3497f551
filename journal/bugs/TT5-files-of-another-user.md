# TT5. Two more files of another user stopped a real node

Status: fixed

**Found by** the tester who checked clients' records, in TM10's fix.

**How it showed.** A node ended with "Permission denied" if root had made its lock, and at its first write if another member of its group
had left the journal and the disk's mode had changed since.

**Cause.** The lock was opened for writing, and only a file's owner may change its mode. A draft that a crash had left had the same fault.

**Fix.** A lock that cannot be written is opened for reading. It is not always opened so, because a network file system locks only what may
be written. A write that the journal cannot take becomes a sync, which replaces the journal. An old draft is removed first.

**Test.** `files_beside_a_disk_that_cannot_be_written_do_not_stop_its_node`.
