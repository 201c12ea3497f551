# TF1. A kept regression whose own failure was known hid every other

Status: fixed

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** A failure was kept, and its group listed. A second bug then failed another check under the same schedule, and `cargo
test` stayed green.

**Cause.** M6's fix looked at every failure only if the first was not the regression's own.

**Fix.** The other failures are looked up then too, at the cost of shrinking each. If the schedule no longer applies, and the bug was found
only near it, there are none to look at.

The first version still hid a later missed wait, as a reviewer saw: it asked whether anything kept the schedule from its own failure, and a
run that ends early counts as that.

**Test.** `trials::a_regression_whose_own_failure_is_known_hides_no_other`.
