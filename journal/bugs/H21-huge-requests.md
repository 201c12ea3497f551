# H21. A request that Linux refuses or only reserves ended the attempt

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** `try_reserve` of a damaged length, and a mapping of 4 GiB with `PROT_NONE`, were `inconclusive` for want of memory.

**Cause.** Every request counted against the limit, and none could fail.

**Fix.** An allocation of more than any node's heap can hold fails. Inaccessible memory counts only from the `mprotect` that opens it.
Inline system calls now take the same way as `mmap`, so their memory is the node's own too. A smaller request that is never touched still
counts, as the manual says.

The first form made `vec![1; 1 << 40]` an abort, and so a failure, where four tests of the command expect the memory limit. A node that
aborts at the instant of a refusal then ended the attempt for want of memory, which [BX12](BX12-refused-allocation-has-no-verdict.md) undid.

**Test.** `on_linux::`, which also runs on the real kernel, has `huge-request` and `reserved-room`.
