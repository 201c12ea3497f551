# YF11. A shared function that fills a cache in its argument changes the log

Status: open

**Found by** a tester of sharing, with [YF4](YF4-writes-to-a-prepared-table.md).

**How it shows.** The function takes a `&Record` with a `OnceLock` in it, and the node reads that later. The run is `inconclusive` if it is repeated without sharing.

**Cause.** A rehearsal uses the caller's own argument, and does not see writes to it. Comparing its bytes would miss a cache that this caller has filled and the next has not.

**A way to fix it.** Refuse argument types with interior mutability, which needs the unstable trait `Freeze`, applied behind pointers too. Not tried.

**Case.** `tests/open-bugs/expect YF11`.
