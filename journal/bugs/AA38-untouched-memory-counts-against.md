# AA38. Untouched memory counts against the limit, and a failing run may take twice it. A local sweep gives up on a slow disk

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

**Fixed.** While every disk was low, runs with large files were repeated without end. The leader now repeats them once there is room. The test is
`a_run_whose_file_was_refused_is_repeated_only_once_there_is_room`. It was written with the fix, and seen to fail with that switched off.

**What remains.** No fix was built for the memory ([H21](H21-huge-requests.md), [K43](K43-replay-needs-memory.md)), or for the 120 s in which a sweep's own cluster must start.

**Test.** The expected failure `ledger/local-sweep-on-a-slow-disk.py` shows the last.
