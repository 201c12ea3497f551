# M5. `exited` misses an exit that a boot has followed

Status: fixed

Found by a tester of unchecked promises.

## How it showed

`never(exited(ada))` passed, and a wait for it failed, if Ada had exited and booted again since the previous wait. The window also passed for a node
that never booted.

## Cause

The condition ignored events, and read a field that the next boot clears. It reported no flaw.

## Fix

It holds at the exit's own entry, and has the flaw of any scope. A wait for it therefore ends at that entry, and uses up the events before it, where
it used to end at once. That is needed: otherwise a later window would see the same exit again, after the restart.

## Test

Two tests in `signals.rs` of the canaries, and `scopes::a_window_over_the_exit_of_a_node_that_never_boots_could_not_fail` in `seedbed-sim`.
