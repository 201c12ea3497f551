# SR1. A command to a `background` node that has yet to boot is lost, and a `never` passes

Status: fixed

**Found by** a second reader of 0.5.0, a model. Class: wrong pass.

**Cause.** Only a node that the scenario had taken down was refused. One that it had not started yet was treated as if a fault had it down.

**Fix.** A command or a signal for a node that has never booted fails `checks-complete`, also where a pause has put off its boot. So does a `command_within` whose node never boots.

**Test.** The first two tests of `unanswered.rs` in `seedbed-sim`, which failed before the fix, and the model of scenarios.
