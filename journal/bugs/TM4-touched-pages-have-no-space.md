# TM4. A page that the node had filled with zeros raised `SIGBUS` on a full disk, since K54's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that claimed its space by storing zeros, or by `MADV_POPULATE_WRITE`, failed at a later store.

**Cause.** Stores are found by comparing bytes, so zeros in a hole were no write, and the page stayed a hole.

**Fix.** The first store into every mapped page is now noticed, and not only while the disk is full. If the page is a hole and is still all
zeros, the zeros are written. Writing every such page would have been simpler, but would have renumbered the disk's operations in stored
schedules. The advice gives pages their space. This replaces the `mprotect` at every call by one fault for each page.

The tester also showed two departures that remain, and that are part of [K54](K54-more-calls-differ.md): `/dev/shm` is on the node's one
disk, and a `read` into a hole succeeded until [HL1](HL1-holes-keep-their-space.md)'s fix.

**Test.** `full_disks::only_a_store_that_needs_more_space_fails`, with `zeroed` and `populated`. They were not run without the fix.
