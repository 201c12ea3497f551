# K54. More calls differ from Linux without a refusal

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A pause interrupts no call. A store into a mapping never lacked space. A bad pointer failed the node, and was not
`EFAULT`. Memory that an inline call maps was common to all nodes, and threads share the thread-locals of shared libraries.

**Cause.** The manual admitted each.

**Fix.** All five.

- Inline mappings are the node's own ([H21](H21-huge-requests.md)).
- The kernel copies a node's memory in a [probe](K29-unused-argument.md), and an invalid access is `EFAULT`. Leaving the handler by a jump
  loses the node's rounding mode, which is put back from the signal's context.
- While a disk is full, its writable mappings are read-only, and each fault asks whether the page has space. If not, the node ends by
  `SIGBUS` where it may exit, and fails otherwise. Noticing the store later, when mappings are compared with their files, would have been
  simpler. But the node could by then have written a commit mark for data that never went in, and would be blamed for a state that Linux
  never makes. [TM4](TM4-touched-pages-have-no-space.md) has the rule and its cost as they are now.
- A pause interrupts the calls that `signal(7)` lists for a stopped process. [Pauses that interrupt](../pauses-that-interrupt.md) has the design.
- A shared library finds a thread-local through `__tls_get_addr`, which looked in a table that every thread's record shared. The executable now
  defines that function, and moves the answer to the running thread's copy. Giving each thread a table of its own was rejected, because the loader
  may pass a table to `realloc`. Two more faults of the kind were beside it. A new thread began with the main thread's present values, and not with the
  library's first ones. And the main threads of all boots shared one copy, which is now swapped with a boot's statics. A library that replaces
  `malloc` keeps one copy for the main threads, or its caches would hand out the same block twice. That was reasoned, and not tried. The cost is a few more
  cache lines to compare in each turn, in a build that has such libraries. It was not measured.

`/dev/shm` is still part of the node's one disk. A call that stores into a hole on a full disk is now refused ([HL1](HL1-holes-keep-their-space.md)).

**Test.** In the canaries: `on_linux::*` with the program `invalid-buffers`, `full_disks::*`, `pauses::*`, which also stops a real process in each call, and
`threads::libraries::*`, with both models of thread-locals. Each failed without its fix.
