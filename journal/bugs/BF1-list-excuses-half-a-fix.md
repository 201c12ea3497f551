# BF1. Half of a fix passes if the list has another bug of the same check that needs another fault

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** "A failure of the same check and cause, in another group, is another bug only if it is listed" (`internals/verdicts.md`). This is what is left of AC2.

**How it showed.** One bug had two groups, with no need and "after a duplicate". A second bug, "after a restart", was the only one listed. After half of a fix, 35 of 400 runs failed in the unlisted duplicate group.
`--bisect` said "PASS the failure was not found in 713 runs, of which 89 failed in other ways", and the kept regression was green. So it was after the listed bug had been mended too. Every time.

**Control.** The artifact of the same night without a list gives 125.

**Cause.** `Siblings::add` (`seedbed-runner/src/fix/siblings.rs`) takes a sibling for listed if any of its `possible_groups` is. Those are the ids for every need and the wide one, and nothing finds out which it has.

Class: wrong pass. Trigger: a listed group that differs from the stored one only in the fault that it needs.

**Fix.** The trial finds out which id a sibling has. If it still fails with no fault that a group names, it has the plain id. Otherwise it is shrunk, which costs that much for each such run.

**Test.** `false_fixes::a_listed_bug_with_a_third_need_excuses_no_half_of_a_fix`.
