# YF12. A spared call does not wait for a thread that sleeps with its lock

Status: open

**Found by** reading the fix of [YF5](YF5-shared-function-meets-a-lock.md).

**How it shows.** A shared function takes a lock in a static, and another thread sleeps or blocks while it holds that. The run is `inconclusive` if it is repeated without sharing.

**Cause.** A rehearsal compares statics before and after the call, and a lock is then as it was. Sparing nothing beside a blocked thread would end sharing for every node that has a pool.

**A way to fix it.** Make the stage's statics read-only, as its prepared tables are, once their free caches are filled. They share pages with seedbed's own variables, so those must move first. Not tried.

**Case.** `tests/open-bugs/expect YF12`.
