# WF3. An executable could allocate terabytes

Status: fixed

**Found by** `malloc` of 4 TiB, which fails on Linux and in a Rust node. A node that trusts a length from the wire could pass.

**Cause.** Only the size of the address space bounded an executable's requests.

**Fix.** `mmap`, `mremap` and `brk` have the bound of a Rust node. As on Linux, a reservation with `PROT_NONE` or `MAP_NORESERVE` is exempt.
