# TB2. In a workspace, `--adapt` confirmed a fix of unchanged code

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Plain `cargo test` at the root unified a feature into the node, and failed. `--adapt`, `--bisect` and the printed `rerun` command compiled the package alone, and passed.

**Cause.** Nothing recorded which packages and features cargo had been given.

**Fix.** Cargo tells a test neither. So a test reads them from the command line of its parent process, if that is `cargo test` or nextest, and saves them as the failure's
recipe. The three commands compile by it. A recipe may hold only flags that choose packages and features, since files travel and `--config` can run any program.
Comparing the hash in the executable's name was considered. It changes with every dependency, so an upgrade could never have been confirmed as a fix.
Under an alias, a runner or no cargo there is no recipe, and [a pass confirms nothing](K4-adapt-confirms-no-fix.md).

**Test.** `recipes::a_failure_of_cargo_test_is_tried_again_with_its_packages_features_and_profile`, and `a_command_line_gives_its_features_and_packages` in `seedbed-runner`.
