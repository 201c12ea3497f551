# AA38. Untouched memory counts against the limit, and a failing run may take twice it

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

**Fixed.** While every disk was low, runs with large files were repeated without end. The leader now repeats them once there is room. The test is
`a_run_whose_file_was_refused_is_repeated_only_once_there_is_room`. It was written with the fix, and seen to fail with that switched off.

A sweep gave its own cluster 120 s to start, and opening a store takes about 140 syncs. Those 120 s now begin when the last store has opened. A coordinator whose sync hangs says so, and no longer counts as opening.
The test is `a_cluster_is_waited_for_as_long_as_its_stores_are_opening`, which was seen to fail with the fix switched off. The case, a sweep on a disk that takes 1.5 s for each sync, passes now, in about seven minutes.

**What remains.** No fix was built for the memory ([H21](H21-huge-requests.md), [K43](K43-replay-needs-memory.md)), for lack of time. The limit counts bytes allocated so that a run ends alike on every machine, and
a count of touched pages would have to do so too.

**Test.** The expected failure `programs/untouched-memory.sh` shows the first.
