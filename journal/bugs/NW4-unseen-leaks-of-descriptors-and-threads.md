# NW4. `settles` misses three leaks of descriptors and threads

Status: open

**Found by** a tester of the small kit, a model. Class: a false pass. It was in no release.

**How it shows.** These passed: a socket leaked by each lookup of 2 s, and an idle node that leaks 150 duplicates of a descriptor, or 150 threads, a minute.

**Cause.** Lookups were repeated for a fixed time, so slow ones were few. The duplicates of a descriptor count once, and threads are not counted.
