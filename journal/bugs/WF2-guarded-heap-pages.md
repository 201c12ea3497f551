# WF2. A node that had guarded a page of its heap could not be crashed

Status: fixed

**Found by** a node that calls `mprotect` on an aligned block. Its crash made the run inconclusive, or its next boot touched invalid memory.

**Cause.** A crash clears the heap's pages and keeps them for the next boot, with whatever access they had. In 0.3.0 that hit small blocks; keeping the span added the large ones.

**Fix.** A boot that has called `mprotect` on memory that it did not map gets its heaps made writable before they are cleared.
