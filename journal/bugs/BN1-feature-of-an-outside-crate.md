# BN1. A failure that `cargo t` found passes as fixed, with nothing edited, if it needs a feature of a crate outside the workspace

Status: fixed

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: wrong pass.

**Promise.** A trial is stale if the build has other features than the failure's (failures.md). This is what the fix of BJ1 left, at 06fb0153.

**How it showed.** `feature-of-an-outside-crate.sh` is BJ1's case, but `store` is no member of the workspace, as a git or registry dependency would not be. The bug is found by `cargo t --features store/fast`, and kept. Then `cargo test` is green, and `replay --shrunk --adapt` says "PASS ... not found in 828 runs; the old build failed 5 of 5". 2 of 2 times.

**Control.** Found by `cargo test --features store/fast`, it "is back".

**Cause.** A file without a recipe is doubted only if `has_features_around` (`seedbed-runner/src/cargo/package.rs`), which looks at members alone. `--features dep/name` works for any dependency.

**Fix.** A build [records the features of all its crates](../observing-the-build.md), and `has_features_around` is deleted. A pass counts only if both builds saw the same, or were asked for the same.
A file of an earlier release that has no recipe is now stale in every workspace, until `keep --confirm`.

**Test.** `without_a_recipe_only_what_both_builds_saw_of_their_features_confirms_a_fix`, `a_kept_failure_gets_the_recipe_that_is_seen_to_give_its_build`, and `builds_look_alike_only_if_every_crate_has_the_same_features` with real cargo. They need the new record, so they were not run without the fix. The tester's case was run again, and passes.
