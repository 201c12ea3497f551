# VE2. `cargo --color always test` lost its recipe

Status: fixed

**Found by** a lead from reading TF2's fix.

**How it showed.** A failure's file did not say which features it had, so `--adapt` could not confirm its fix, and the printed `rerun` command had none.

**Cause.** The reader of cargo's command line took the first word without a dash for the command, which here is `always`.

**Fix.** It skips the values of cargo's own options: `--color`, `--config`, `-C` and `-Z`.

**Test.** `a_command_line_gives_its_features_and_packages`.
