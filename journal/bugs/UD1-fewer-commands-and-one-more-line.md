# UD1. Fewer commands counted as a fix if any visible line followed them

Status: fixed

**Found by** a tester of TY2's fix. 0.2.0 had it too.

**How it showed.** A node panics at its fourth job, and the scenario now gives three. `--adapt` and `--bisect` passed if a command that the node answers, or a boot that publishes, came at the same instant.

**Cause.** Any remark of a node at that instant excused a missing action, even one that only answered the scenario's next line. And a command's digest held only its node, so another command could stand in for the missing one.

**Fix.** A node's remark is an excuse only if it comes before the scenario does anything else. Otherwise the actions of the missing one's kind are counted, and a command's kind is its first word. Counting alone leaves a loop whose next round is replaced by another command. The whole text was rejected, since arguments hold ids that any edit changes. The cost is that a fix which ends a run sooner, and also renames a command, is stale.

**Test.** `fewer_actions_are_seen_whatever_follows_them_at_their_instant`, and the case `batch-and-more` of `edits::a_shorter_pause_or_window_confirms_no_fix_whatever_waits_are_around_it`. They were not run without the fix. The tester's five scenarios were: three passed wrongly before it, and none does now.
