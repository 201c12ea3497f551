# AK5. A guard page in the heap outlives its boot

Status: fixed

Found in 0.4.0 by a tester of the simulator's core. Its class is model-labelled.

"A crash frees them all". A node maps `PROT_NONE` with `MAP_FIXED` over a page that it allocated. With a restart, the run is `inconclusive` (5 of 5). One boot passes. Cause: `seal/memory/anonymous_memory.rs` sets `has_protected` only for `mprotect`. Script: `guard-page.sh`.

**Fix.** A fixed mapping over a heap's page counts as a change of access, and so does unmapping one. It costs nothing.

**Test.** `pages::a_page_of_the_heap_stays_closed_for_that_boot_alone`. It failed without the fix. The first case now passes.
