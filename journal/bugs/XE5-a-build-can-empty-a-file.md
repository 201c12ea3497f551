# XE5: Before Linux 6.2, a build can empty files

Status: fixed

**Found by** a reading of the sandbox against Landlock's manual.

**How it showed.** It was only read. `open` with `O_RDONLY | O_TRUNC` empties a file, and Landlock sees truncation only from its third version on.

**Cause.** seccomp allowed `open` with any flags, and left the rest to Landlock. The access mode 3 asks for neither reading nor writing, so Landlock has
nothing to refuse, and the gap was not limited to the files that a build may read.

**Fix.** seccomp refuses `O_TRUNC`, and `O_TMPFILE`, which makes an inode before Landlock is asked. The other things that later versions of Landlock
added were gone through too:

| Added in | What | Why an older kernel is as safe |
| --- | --- | --- |
| 5.19 | Moving and linking files | seccomp allows no such call |
| 6.2 | `truncate`, `creat`, `openat2` and `ftruncate` | seccomp allows only the last, which needs a file that is open for writing |
| 6.7 | TCP | No socket can be opened |
| 6.10 | `ioctl` on devices | seccomp allows three harmless requests |
| 6.12 | Abstract sockets, and signals | Only connected pairs can be made. Signals are [K17](K17-sandbox-gaps.md) |

**Test.** `opening_a_file_cannot_change_it_whatever_landlock_knows` applies the filters without Landlock, to a file of its own. No kernel before 6.2 was tried.
