# BA8. A node that makes one of its statics read-only hangs the simulator

Status: fixed

**Found by** a tester of the simulator's core, a model, from an earlier tester's lead.

**Promise.** linux.md: "A call is answered as Linux would answer it, or it is refused with its name". real-code.md: each boot "has its own statics".

**How it showed.** `read-only-static-hangs.sh`. A node fills in a static page of settings, protects it with `mprotect`, and waits. Every attempt uses up its limit of processor time, and the run is `inconclusive`. That was so for 6 of 6 attempts, in two builds.

**Control.** With the page on the heap, it passes at once.

**Cause,** by reading. `seedbed-host/src/seal/memory/anonymous_memory.rs` passes the call to the real kernel. At the end of the turn, `statics::leave` writes to that page, and faults while the node still counts as running.
`abandon` in `seal/traps/fault.rs` then goes back to the place just before that swap, without end.

Class: hang. Trigger: rare.

**Fix.** An image of the statics now holds the access that its owner has given their pages, by `mprotect`, `mmap` or `munmap`. That is lifted before each swap and put back after it, so it holds for that boot alone. Only such a node pays, two calls a turn for each range.

**Test.** `pages::a_page_of_statics_stays_closed_for_that_boot_alone`. It failed without the fix. The first case now passes.
