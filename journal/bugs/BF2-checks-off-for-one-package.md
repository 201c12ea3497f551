# BF2. Turning off the overflow checks of the node's package in `Cargo.toml` is confirmed as a fix

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** It is stale if "the build has another profile, other features, another `--cfg` or other assertions than the failure's" (`failures.md`). This is what is left of AC3 and AA3.

**How it showed.** The node's library overflowed. With `[profile.dev.package.LIBRARY] overflow-checks = false` and no edit of any code, `--adapt` and `--bisect` said PASS, and the kept regression was green. Every time.

**Control.** With the same line for the scenario's package too, `--adapt` gives 106.

**Cause.** `flags::meaningful` (`seedbed-macros`) sees only the arguments of the scenario's crate. `Compilation::configuration` covers a package's override only if it is a `--config` flag of `cargo test`, and not in a manifest.

Class: wrong pass. Trigger: a profile's override for a package other than that of the scenarios.

**Fix.** The flags include the assertions that the workspace's manifest or cargo's configuration sets for any single package. Changing one, in any profile, needs a `keep --confirm`.

**Test.** `a_packages_own_assertions_count_and_its_speed_does_not`.
