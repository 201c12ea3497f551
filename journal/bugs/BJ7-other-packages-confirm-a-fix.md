# BJ7. `--adapt` passed untouched code in a build without the failure's packages

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** Another member switched on the feature with the bug, so `cargo test --workspace` failed. `--adapt` passed with `--features`, or with `--build`.

**Cause.** A flag for features dropped the packages, and two builds' packages were never compared.

**Fix.** The packages stay, and a pass with other ones is stale unless the workspace has one member.

**Test.** `a_build_without_the_packages_of_the_failures_confirms_no_fix` has the first half, and failed without the fix. The tester's script showed the second.

The fix caused BN3.
