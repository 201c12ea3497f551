# DD8. A worker misses its own cgroup's limit on memory

Status: fixed

**Found by** a checker of the code's assumptions, a model.

**How it showed.** Under a limit of 1 GiB, as `MemoryMax=` sets it, a worker planned for 96,721 MiB.

**Cause.** `System::cgroup_limits` reads only the root cgroup.

**Fix.** It takes the least of that, of its own process's limit, and of the machine's memory.

**Test.** `a_worker_plans_within_the_limit_of_its_own_cgroup`, which is left out where the process has no cgroup of its own or may not mount.

**Cost.** None.
