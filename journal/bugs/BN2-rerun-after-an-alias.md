# BN2. After `cargo t`, the printed `rerun` command lacks the features and the target, and exits 0

Status: open

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: wrong pass.

**Promise.** The story's `rerun` line shows the failure again. This is what the fix of BJ2 left, at 06fb0153.

**How it showed.** `rerun-after-an-alias.sh`. `cargo t --features store/fast` fails, and prints `SEEDBED_SEED=0 cargo test --package case-bn2 -- --include-ignored --exact adds`, which exits 0. So does the line after `cargo t --test scenarios`, for a target with `test = false`. 2 of 2 times each.

**Control.** After `cargo test` with the same flags, the line fails again.

**Cause.** `parse` (`seedbed-runner/src/cargo/invocation.rs`) gives nothing for an alias, not even the flags in plain sight, and `rerun` (`seedbed/src/harness/mod.rs`) then prints the defaults.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BN2/rerun-after-an-alias.sh`.
