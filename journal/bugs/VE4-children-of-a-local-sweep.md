# VE4. A local sweep might not wait for its children

Status: not a bug

**Found by** a lead, with no case.

**What was tried.** Six local sweeps ran under a process that adopts orphans: three to their end, and three that got SIGTERM among runs of 200 nodes. At each exit, every one of the five
to nine processes that were left had already died, and the cluster's directory was gone.

**Why.** The launcher kills and waits for its coordinators and workers. Their builds and attempts are killed by the kernel when their parents end, and the system's first process collects
them. They write no file. So nothing runs on, but `time seedbed sweep` does not count their processor time. The verdicts' `cpu_s` does.
