# BN1. A failure that `cargo t` found passes as fixed, with nothing edited, if it needs a feature of a crate outside the workspace

Status: open

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: wrong pass.

**Promise.** A trial is stale if the build has other features than the failure's (failures.md). This is what the fix of BJ1 left, at 06fb0153.

**How it showed.** `feature-of-an-outside-crate.sh` is BJ1's case, but `store` is no member of the workspace, as a git or registry dependency would not be. The bug is found by `cargo t --features store/fast`, and kept. Then `cargo test` is green, and `replay --shrunk --adapt` says "PASS ... not found in 828 runs; the old build failed 5 of 5". 2 of 2 times.

**Control.** Found by `cargo test --features store/fast`, it "is back".

**Cause.** A file without a recipe is doubted only if `has_features_around` (`seedbed-runner/src/cargo/package.rs`), which looks at members alone. `--features dep/name` works for any dependency.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BN1/feature-of-an-outside-crate.sh`.
