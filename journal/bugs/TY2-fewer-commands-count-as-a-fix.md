# TY2. A scenario that gives fewer commands before a wait counts as a fix

Status: open

**Found by** a tester of TW4's fix, which caused it. Before TO2's transcript it passed too.

**How it showed.** A scenario gives five jobs and waits for the last. A node panics at the fourth. With three jobs, `--adapt` passes, `--bisect` says good, and the kept regression is green.

**Cause.** [TW4](TW4-one-more-node.md) stopped comparing what the scenario does at time zero, and stopped asking the transcript when the failure's wait is now met. Both excuse fewer commands as well as more.

**Fix.** None. The first form of the transcript's rule caught this, but made a true fix stale once its scenario gained a node. The next thing to try is to excuse only added remarks: the scenario's old remarks up to the new end must be a subsequence of its new ones. That was not built, since
it was found too late to test.

**Test.** Expected to fail: `tests/open-bugs/trials/smaller-batch.sh`. It is the tester's script, and has not been run from there.
