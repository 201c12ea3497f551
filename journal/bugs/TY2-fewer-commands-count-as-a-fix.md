# TY2. A scenario that gives fewer commands before a wait counted as a fix

Status: fixed

**Found by** a tester of TW4's fix, which caused it. Before TO2's transcript it passed too.

**How it showed.** A scenario gives five jobs and waits for the last. A node panics at the fourth. With three jobs, `--adapt` passes, `--bisect` says good, and the kept regression is green.

**Cause.** [TW4](TW4-one-more-node.md) stopped comparing what the scenario does at time zero, and stopped asking the transcript when the failure's wait is now met. Both excuse fewer commands as well as more.

**Fix.** Only added remarks are excused. If the scenario leaves out something that it did before the new end, and its nodes have done nothing else until then, it was edited, whatever wait is met.

**Test.** `edits::a_shorter_pause_or_window_confirms_no_fix_whatever_waits_are_around_it`, with its batch. The command passed that file before the fix. The tester's script was not rerun, and no tester has tried this fix.
