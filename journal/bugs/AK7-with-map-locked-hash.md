# AK7. With `MAP_LOCKED`, the hash depends on the user's `ulimit -l`

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

seal: "the same event log on any machine". A node emits the result of mapping 1 MiB with `MAP_LOCKED`. An ordinary user with `ulimit -l 64` gets another hash. Eight other settings agree, including that user's usual limit. Seen once; there is no script. Cause: `seal/memory/mmap.rs` gives the flags to the real kernel, `MAP_HUGETLB` too.

**Fix.** One function passes these calls on, and takes out what would ask the machine: locking, huge pages, the reserving of swap, and the hints of `madvise`. It costs nothing.

**Test.** `pages::the_limit_of_locked_memory_changes_nothing`, which is the first case. It failed without the fix.
