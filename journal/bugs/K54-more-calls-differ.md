# K54. More calls differ from Linux without a refusal

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A pause interrupts no call. A store into a mapping never lacked space. A bad pointer failed the node, and was not
`EFAULT`. Memory that an inline call maps was common to all nodes, and threads share the thread-locals of shared libraries.

**Cause.** The manual admitted each.

**Fix.** Three are fixed.

- Inline mappings are the node's own ([H21](H21-huge-requests.md)).
- The kernel copies a node's memory in a [probe](K29-unused-argument.md), and an invalid access is `EFAULT`. Leaving the handler by a jump
  loses the node's rounding mode, which is put back from the signal's context.
- While a disk is full, its writable mappings are read-only, and each fault asks whether the page has space. If not, the node ends by
  `SIGBUS` where it may exit, and fails otherwise. Noticing the store later, when mappings are compared with their files, would have been
  simpler. But the node could by then have written a commit mark for data that never went in, and would be blamed for a state that Linux
  never makes. [TM4](TM4-touched-pages-have-no-space.md) has the rule and its cost as they are now.

Two are open. A pause that interrupts calls would be another kind of fault, beside the pause of a virtual machine that is modelled truly,
and would change what every stored pause means. The thread-locals of shared libraries were not attempted.

**Test.** `on_linux::*` with the program `invalid-buffers`, and `full_disks::*`, in the canaries. Both failed without the fix. The pause is in `tests/open-bugs`.
