# TF2. `--adapt` confirmed a fix of unchanged code if the features were given in another way

Status: fixed

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** The bug needed a feature. It was found with `cargo test -qF fast`, or with `cargo t` where that alias had been redefined.
Or the file had no recipe, and `--adapt` was given `--test`.

**Cause.** TB2's reader of cargo's command line knew no short flags that share a dash, and trusted `t`. Any choice of a build was taken to
say which features were meant.

**Fix.** Shared dashes are read. Only `test` and `nextest` give a recipe, so after `cargo t` a pass confirms nothing in a workspace with
features. Only `--package` and the flags for features stand in for a recipe.

**Test.** `a_command_line_gives_its_features_and_packages` and `a_pass_confirms_nothing_while_the_features_of_the_failure_are_unknown`.
