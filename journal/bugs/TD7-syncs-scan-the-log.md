# TD7. An unsynced log beside a synced store took quadratic time

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** 50,000 commits took 88 s, and 0.3 s if the log was synced too.

**Cause.** Since [K5](K5-old-write-survives.md) the log's appends stay unsynced, and every sync walked all operations of the disk.

**Fix.** The operations are kept in a list for each inode, and one for names and values. A sync walks its own list and that one.

**Test.** `syncing_one_file_takes_no_time_for_the_writes_to_another`, which would take minutes without the fix.
