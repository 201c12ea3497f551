# TG6. Three more scripts passed without doing what they say

Status: fixed

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** A plain `command` to a node that is left paused, a cloned watch that never held, and a `command_within` to a node that a
declared step has killed.

**Cause.** D1's and D3's fixes looked only at uncloned watches, and at spans whose node the script itself had stopped.

**Fix.** The end of a run now accounts for every command that was not given. If the script kept it from its node, by a pause or a declared step
with no boot, the run fails `checks-complete`. A signal that waits for a node which the script left paused fails too. If a fault or an exit kept it,
the log shows it as lost, as D3 decided. A clone no longer counts as a use of a watch: the clones share one mark, which any wait or window clears.

Running on until a fault's pause has ended was weighed on paper. It would not help, since the script's windows have closed by then.

**Cost.** A script that commands every node, and leaves one paused on purpose, must now leave that one out.

**Test.** In `tests/sim/kept_promises.rs` of `seedbed-sim`: `a_command_or_a_signal_that_the_script_keeps_from_its_node_fails_the_run`,
`a_command_that_a_fault_or_an_exit_keeps_from_its_node_until_the_end_is_logged` and
`a_watch_that_never_held_and_that_nothing_waited_for_fails_the_run`. The model of scenarios has the rules for commands.
All three tests fail with the fix switched off.
