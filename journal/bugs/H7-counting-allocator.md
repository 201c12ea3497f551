# H7. An allocator that wraps the default one counted seedbed's own memory

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node that reported its wrapper's count was `diverged`, and 100 saves of one file seemed to leak 5 MB.

**Cause.** seedbed's code runs during a node's turn with the node's statics in place, and allocates through the same global allocator.

**Fix.** The server allocates, resizes and frees a block, and notes which words of the statics change. Those words are put back after any
code that runs on the simulator's heap or outside the node. Values that the node is lent, such as commands and datagrams, are freed there
too.

Swapping all statics at each system call would be exact, but compares them twice for each call. Going round the wrapper is not possible,
since the compiler may inline it. A build without a wrapper pays one test at each call into the simulator. A wrapper that keeps pointers in
statics, as a profiler does, is left alone, and still sees seedbed's allocations.

**Test.** `examples/canaries/tests/counted.rs`.
