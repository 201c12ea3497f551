# BJ1. With `cargo t`, a kept regression that needs a feature was green

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** A bug needed `--features store/fast`. Its regression was green under `cargo t`, and under any command if `cargo t` had found it.

**Cause.** An alias hides its flags, so a test does not know how it was compiled. What was unknown counted as alike.

**Fix.** If the workspace has features, such a test compiles the regression's own build. A file that does not know its features is stale there until `keep --confirm`. That costs a build for each test that an alias or a user starts, and needs cargo. FV1 is what is left.

**Test.** `a_regression_is_not_green_because_either_side_does_not_know_its_features`. It failed without the fix.

**It left** BN1 and FV1.
