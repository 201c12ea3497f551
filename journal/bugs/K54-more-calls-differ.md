# K54. More calls differ from Linux without a refusal

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A pause interrupts no call. A store into a mapping never lacks space. A bad pointer fails the node, and is not `EFAULT`.
Memory that an inline call maps was common to all nodes, and threads share the thread-locals of shared libraries.

**Cause.** The manual admits each.

**Fix.** Inline mappings are now the node's own ([H21](H21-huge-requests.md)). The others are open. The faults that
[H16](H16-synced-bytes-lost.md) uses could also refuse a store on a full disk.

**Test.** `tests/open-bugs`, for the store and the pointer.
