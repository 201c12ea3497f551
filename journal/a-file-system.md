# A file system that loses what POSIX lets it lose

**Problem.** A node that opened a file failed `no-escape`, so users put their storage behind a trait and tested a mock of the code in
which restart bugs live. The disk was a list of named values, and a crash kept a subset of the unsynced ones.

## The model

The disk holds two trees of inodes, the visible one and the durable one, and the operations that lead from the second to the first.
Named values are one more kind of operation, so there is one disk. The world keeps only each operation's id and what it touches, and
decides its fate. Messages go one way, from the world to the disk, so nodes can still move to another process.

| Question | Options | Choice, and why |
| --- | --- | --- |
| What is one operation? | A whole write, kept up to some length; or one page of it | A page. A stored decision lists a length for each write, which cannot say "the second page without the first". Split into pages, the same decision can, and a bound on operations is also a bound on bytes |
| Where can a write tear? | At any byte; or between sectors | Appends at any byte, and overwrites between sectors. No disk tears an eight-byte overwrite, so that would only raise false alarms. An append's end is the file's length, which can be anything |
| Can any subset of a directory's changes survive? | Yes; or only a prefix, as on ext4 | Any subset that is closed under three dependencies. With none, "rename `log` to `old`, create `log`" could keep only the second and lose a durable file, which no file system does. With a prefix, an unsynced rename followed by anything else would hide |
| Does a file's sync save its name? | ext4 says yes; POSIX does not | No. The promise is POSIX's, so a node that passes here passes on any file system |
| How is a kill stored? | A field of the restart; or a decision of its own | A decision. Restarts are stored in postcard, where a new field would break old schedules. Deleting the decision also shrinks a kill to a plain crash, and declared restarts get kills for nothing |
| What bounds a node that never syncs? | Write back after some time; or after some operations | After 4,096 operations. Time would hide a missing sync from any scenario that waits before it crashes |

A failed sync drops its file's bytes from the log and leaves them visible. Keeping them as possible survivors was wrong on paper: a later
write to the same place can become durable first, and the old one would then overwrite it at a crash.

## Mapped files

Copying a file into anonymous memory, and back at `msync`, is not enough: `map = MmapMut::map_mut(&file)` makes the new mapping before it
drops the old one, so two mappings of one file are common. Each file therefore has one cache of shared anonymous memory, and
`mremap` with an old length of zero gives its pages further addresses. Stores are found by comparison. That is slow for a writable mapping:
LMDB took 1 s for six runs with a read-only map and 7 s with an 8 MiB writable one, on a busy machine. Finding stores by page faults
would be faster, and was not tried.

## What real stores showed

`docs/internals/disk.md` has the results. redb and SQLite ran at the first try. The others found these:

- **LMDB corrupted its own pages after a crash,** and I first suspected the comparison. The damage was one pointer, into the previous
  boot's lock file. glibc links a robust mutex that is held into the thread's record, which outlives a simulated crash, and the next boot
  wrote through that link. A node's mutexes are now never robust.
- **LMDB with a 20 GiB map got `ENOMEM`,** since a boot had 2 GiB for mappings. Files now have 64 GiB more, and do not count as memory until touched.
- **sled lost every commit.** It syncs with `sync_file_range`, whose manual says that it saves no metadata and flushes no cache. Treating
  that call as a sync would have made sled pass, and been a wrong answer.
- **fjall's first worker spins** when it is handed a compaction: it puts the job back on the queue until another worker takes it, and makes
  no call meanwhile. Such a run is inconclusive.

The comparison with Linux, at 1,500 seeds of 150 calls, found two mistakes: `O_CREAT` through a link whose target ends in a slash, and
POSIX locks that survived the closing of a duplicate descriptor. It also showed that `rename` orders its errors otherwise than I
expected when a path ends in a slash, so the test compares only success and failure there.
