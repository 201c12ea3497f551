# TH7. A test of shrinking no longer notices the loss of its guard

Status: fixed

**Found by** a tester of the fixes to the discovery kit, who was asked to check the changed test.

**How it showed.** With `has_same_bug` loosened to any failure of the same check, `a_schedule_does_not_shrink_into_a_defect_that_needs_less`
fails in 0.2.0, and passed since.

**Cause.** Not confirmed. The reference node's logs changed, so the test was given a smaller run, whose shrinking seems never to meet the
easier defect.

**Fix.** Another seed would lose its teeth with the next change to that node. So a new test has a check that fails in one way with two duplicates and in another with one. Deleting either decision meets the easier bug. The old test stays.

**Test.** `groups::a_failure_does_not_shrink_into_a_bug_of_its_check_that_needs_less` in `seedbed`'s `shrinking`. It fails with the tester's patch.
