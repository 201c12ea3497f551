# AI5. `delete` frees none of a build's chunks if they lie among shared ones

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** Two builds of 40 MiB shared an eighth. Deleting one gave nothing back.

**Cause.** The engine rewrote a quarter of the files that were a quarter dead, rounded down, so up to three always stayed.

**Fix.** The store now rewrites every file of which a thirty-second is dead. So up to 3% of the files of chunks can be dead, as the
manual says. With no such bound, deleting one build from a restored store would rewrite all of it.

**Test.** `the_space_of_builds_comes_back_although_they_lie_among_others`, which failed before.
