# HL1. A store into a hole passed on a full disk

Status: fixed

**Found by** a tester, as a lead about punched holes. A developer reproduced it, and found the other two ways.

**How it showed.** A node stored into a mapped page that has no space, on a full disk, and passed where Linux raises `SIGBUS`. The page had been
punched out, or lay below a range that `fallocate` had set aside, or the store was made by `read`.

**Cause.** Punching a hole only wrote zeros. What a file had set aside was one number, so a reservation reached back to the file's start. And a fault during the kernel's
own copy cannot ask the kernel, so it was let through.

**Fix.** A file keeps a set of reserved ranges. Punching still writes the zeros, and then frees the whole pages in one more operation, and has their mappings watched again. That
operation frees only pages that are all zeros, so no byte depends on whether or in what order a crash keeps it, and the rules for crashes need no new case.
`MADV_REMOVE`, which punches too and was ignored, is refused.

A call's stores are judged when it ends, and the call is refused if one had no space. Linux would give `EFAULT` or a short count. Answering so would need the file's holes
inside every copy, for a result that hardly any node survives.

It costs the dependency `rangemap`. A punch renumbers the later operations of its disk, so an adapted schedule of such a node may go stale.

**Test.** `full_disks::a_hole_needs_space_however_it_was_made_and_whoever_fills_it`, and the program `punched-hole` of `on_linux`, which compares the space with the real file system's.
Both failed without the fix.
