# TH7. A test of shrinking no longer notices the loss of its guard

Status: open

**Found by** a tester of the fixes to the discovery kit, who was asked to check the changed test.

**How it showed.** With `has_same_bug` loosened to any failure of the same check, `a_schedule_does_not_shrink_into_a_defect_that_needs_less`
fails in 0.2.0, and passes now.

**Cause.** Not confirmed. The reference node's logs changed, so the test was given a smaller run, whose shrinking seems never to meet the
easier defect.

**Fix.** None yet. It needs a seed at which a part of the schedule fails by the easier defect alone.

**Test.** None: it is a gap in a test.
