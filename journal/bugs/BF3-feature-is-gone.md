# BF3. Removing a feature turns a fixed regression red, and the `keep --confirm` that its test prints exits 101

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** A stale regression is "Red, until the cause is gone or you confirm the fix", and `keep --confirm` "takes over" the present build's "features and profile" (`internals/verdicts.md`).

**How it showed.** A failure was found under `--features fast`, kept and fixed. The unused feature was later deleted. `cargo test` was red, and printed `seedbed keep --confirm FILE`.
That exits 101: "the package does not contain this feature". So it does with `-p`. Every time. A way out is `keep --confirm FILE --build "$(seedbed build)"`, which no message names.

**Control.** With the feature still declared, the test is green. Release 0.4.0 passes the script.

**Cause.** `Regression::find_fault` now demands a build of the stored recipe. `Changed::new` (`seedbed-cli/src/changed.rs`) compiles that recipe for `keep --confirm` too, with no fallback.

Class: wrong failure. Trigger: deleting a feature that a kept regression's build had.

**Fix.** `keep --confirm` leaves out the features that the package no longer declares. For another package's, the advice names `--features` and `--build`.

**Test.** `recipes::a_regression_can_be_confirmed_after_a_feature_of_its_build_is_deleted`.
