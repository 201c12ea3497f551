# TR1. A regression that was kept under a cargo feature is red without it

Status: fixed

**Found by** a tester's lead, and confirmed by reading.

**How it showed.** A feature changes what the nodes say, or has the scenario. Plain `cargo test` then calls the regression stale or untried, and a fresh failure would be so too.

**Cause.** The file has the features of its build, but the test did not read them.

**Fix.** If a regression is stale, and its features or packages are not the test's, the test compiles the present code with them and takes that answer. If its scenario exists only with them, it is left to the tests that
have them, like any test behind a feature. Skipping it without compiling was rejected: it could then be stale under its own features too, and no test would say so. It costs one compilation.

**Test.** `recipes::a_regression_that_means_nothing_with_these_features_is_tried_with_its_own`. Its compiler is a stand-in, so it shows what is asked for, and not the green result.

A tester's lead added that it fell back on any staleness, so a pass with the file's own features could hide that the schedule still failed with other random values, or hung, under the test's. It no longer falls back if an attempt failed or hung. That was
confirmed by reading, and has no test of its own.
