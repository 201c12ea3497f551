# BN5. A second bug of one check is still folded beneath the first, if the same runs provoke both

Status: fixed

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: small.

**Promise.** A group is folded only if "a second bug would do this with a chance of at most 5%" (internals/verdicts.md). This is what AB20's fix, 68f3b34a, left.

**How it showed.** `run`: larkspur's `network`, seeds 2..24, with `duplicate-part-counted,parts-mixed-across-restart`. It says "1 group of failures, and 1 more that may be only variants or damage". The second defect's only group "may be the same bug". That group is folded in seeds 0..40 too. The status is still red. The command was of 06fb0153, and larkspur's build slightly older.

**Control.** With the second defect alone, the same group, 7ac306a8ea, leads.

**Cause.** `weigh_repeats` (`seedbed-report/src/tally/groups.rs`) takes two bugs for independent, and gets (4/22)^3. Both need disturbed split replies, so they come in the same runs.

**Fix.** The guess is deleted: only a group of followers is folded. No rule on the order of failures can do better, since two bugs that need the same runs give the same verdicts as one bug with two groups.

**Cost.** One bug can lead a report with more groups, five for `duplicate-part-counted`, and each is polished as a leading one. The `group` line has no `variant`.

**Test.** `a_group_that_can_stand_alone_leads_although_it_has_only_come_after_another`. It was not run without the fix, but the test that it replaces demanded the fold in its second row. The tester's case was run again, and passes.
