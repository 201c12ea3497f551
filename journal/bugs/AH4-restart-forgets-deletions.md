# AH4. After a restart between two deletions, a cluster with no sweep keeps the space of all their verdicts

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** On a low disk, half of the sweeps were deleted before a restart and half after. The empty cluster took 1,349 MiB.

**Cause.** Removed bytes were counted only in memory, and the room for a rewrite was worked out from that count.

**Fix.** Tables that hold no live row are deleted outright, which takes no room. An opening estimates the count from the stored
marks of removal. If a tree's whole size does not fit, its live rows are measured.

**Test.** `the_space_of_verdicts_comes_back_although_the_store_has_closed_since_their_deletion`.
