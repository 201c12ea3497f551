# AA23. A node that only compares with an address of 0.3.0 is not noticed

Status: limit

**Found by** a reader of the project's journal and manual, by reading. It had three parts.

**A declared pause swallowed a command.** This is fixed. The run ended while the node was paused, and the command was logged as lost. It now goes on until the node has resumed, and a pause with no end fails `checks-complete`.
The test is `a_run_goes_on_for_a_command_that_waits_through_a_declared_pause` in `seedbed-sim`, which failed before the fix, and the model of scenarios has the rule.

**A list that equals the default** was taken for the default ([C16](C16-hostile-faults.md)), so only the shape `hostile` had `damage`, `spoof`, `misdeliver` and `skew`. This is fixed. The default has a word of its own, `stock`,
and in code a mark that no list has. The test is `a_hostile_fault_that_is_asked_for_by_name_is_in_every_shape`, whose new line was not run before the fix.

**An old address that a node only compares** ([JA1](JA1-old-addresses-pass.md)) reaches no call, so nothing can observe it. The case is `tests/open-bugs/scenarios/old-address.sh`.
