# H11. A stack overflow of under 32 KiB passes

Status: open

**Found by** a tester of hosted nodes.

**How it showed.** A thread with 64 KiB used 150, and one with 2,048 KiB used 2,100. Both passed, and Linux kills both.

**Cause.** 64 KiB were added for shifting the stack's top, and the sum was rounded up to 256 KiB, all above the guard page.

**Fix.** The shift now lies above the stack, and the guard page follows the size that was asked for, with 32 KiB to spare for seedbed's own
frames. An overflow of less than that still passes, and that is the limit: seedbed answers calls on the thread's stack, and the node's own frames differ in size by profile, so no
guard page can stand just where production's does. The least size is fixed, since the C library's differs between releases. It costs
nothing.

**Test.** `processes::a_node_dies_where_linux_would_kill_it_and_only_there`.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

Wrong pass. Trigger: rare. Script: `small-overflow.sh`.

- **Promise.** real-code.md: a node fails if it "overflows its stack".
- **Steps and result.** A thread uses 88 KiB of 64. 20 of 20 pass.
- **Control.** The same executable dies on Linux. 120 KiB fails here.
- **Cause.** `seedbed-host/src/coroutines/mod.rs:31`.

- **Fix tried, or shown impossible:** Called impossible, but not shown
- **Left to try:** Answer calls on seedbed's own stack
