# BN3. `--adapt --build` calls a true fix stale for "other packages", although both builds chose the same one and no member has features

Status: fixed

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: small.

**Promise.** Only "a build with other packages of the workspace than the failure's confirms no fix" (internals/verdicts.md). The check is new in BJ7's fix, 06fb0153.

**How it showed.** `same-package-counts-as-others.sh`. A package has one path dependency. The failure is found by `cargo test`, or by `cargo test --package case-bn3`, and truly fixed. `replay --shrunk --adapt --build $(seedbed build)` exits 106: "its build was compiled with other packages, whose features it had too". Seen twice with the first command and once with the second. `--bisect --build` gave 125, once.

**Control.** It passes without `--build`, and with it if `seedbed run` found the failure.

**Cause.** `doubt_about_build` (`seedbed-runner/src/fix/compilation.rs`) compares `packages` as spelled. `None`, `Some([])` and `Some(["--package=own"])` here all mean the one package, as `forget_deleted_features` in `keep.rs` already knows.

**Fix.** Builds that [saw the same features](../observing-the-build.md) are alike, however they were asked for. For files of 0.4.0, every spelling of the build's own package alone is one request.

**Test.** `one_package_is_the_same_however_it_was_chosen`, and the second row of `without_a_recipe_only_what_both_builds_saw…`. They were not run without the fix. The tester's case was run again, and passes.
