# FV1. A regression whose features are unknown is green if cargo shows no features in the workspace

Status: fixed

**Found by** the author of [BJ1](BJ1-alias-forgets-features.md)'s fix, a model.

**How it showed.** A failure was found by `cargo t --features store/fast`, and kept. Its test passes on a machine without cargo, as in one of nextest's archives. By reading, so it does if the feature is only a downloaded crate's.

**Cause.** Only cargo can say that features exist, and it is asked only about the workspace's members.

**Fix.** That of [BN1](BN1-feature-of-an-outside-crate.md). Comparing what two builds saw needs no cargo. If they differ, and the failure's build cannot be compiled, the test is red.
So is a regression of 0.4.0 in an executable that is started by hand where there is no cargo, until `keep --confirm` has recorded a build.

**Test.** `without_a_recipe_only_what_both_builds_saw_of_their_features_confirms_a_fix` runs without cargo. It was not run without the fix. The case was run again, and passes.
