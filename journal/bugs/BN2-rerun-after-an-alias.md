# BN2. After `cargo t`, the printed `rerun` command lacks the features and the target, and exits 0

Status: fixed

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: wrong pass.

**Promise.** The story's `rerun` line shows the failure again. This is what the fix of BJ2 left, at 06fb0153.

**How it showed.** `rerun-after-an-alias.sh`. `cargo t --features store/fast` fails, and prints `SEEDBED_SEED=0 cargo test --package case-bn2 -- --include-ignored --exact adds`, which exits 0. So does the line after `cargo t --test scenarios`, for a target with `test = false`. 2 of 2 times each.

**Control.** After `cargo test` with the same flags, the line fails again.

**Cause.** `parse` (`seedbed-runner/src/cargo/invocation.rs`) gives nothing for an alias, not even the flags in plain sight, and `rerun` (`seedbed/src/harness/mod.rs`) then prints the defaults.

**Fix.** Nothing is assumed any more. After an alias, the line is the user's own command. If the alias gives the test arguments of its own, or cargo is not the test's parent, the line starts the executable itself, which is not compiled again.

**Test.** `the_command_to_rerun_a_test_has_the_alias_that_started_it`, `an_alias_is_repeated_unless_it_gives_the_test_arguments` and `a_red_test_prints_commands_that_show_its_failure_again`, which now executes the line. They were not run without the fix. The tester's case was run again, and passes.
