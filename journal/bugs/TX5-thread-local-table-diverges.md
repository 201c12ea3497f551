# TX5. A shared function that reads a lazy thread-local table was `diverged` on a second thread

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A second thread was spared the call, and then filled its own table on the node's heap.

**Cause.** Whether a caller had the tables was judged for its boot, by words that include only the main thread's thread-locals.

**Fix.** Once a function has kept memory, each thread makes one real call, where each boot did. A thread's table that only some inputs read, or that owns no memory, is part of [K13](K13-correct-code-fails.md).

**Test.** The test of [TX1](TX1-scratch-buffer-ends-sharing.md) compares each thread's addresses with sharing on and off. It was not run without the fix.
