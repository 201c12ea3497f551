# BJ2. The `rerun` command of a target with `test = false` ran nothing

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** A test failed under `cargo test --test slow`, and the printed command exited 0.

**Cause.** The command had the profile, features and packages, and nothing else.

**Fix.** It also has the flags that chose targets, the platform and cargo's configuration. It costs nothing.

**Test.** `the_command_to_rerun_a_test_has_its_targets_and_configuration`. It failed without the fix.

**It left** BN2.
