# AA23. A list of faults that spells out the stock scenario's default loses four of them in most shapes

Status: open

**Found by** a reader of the project's journal and manual, by reading. It had three parts.

**A declared pause swallowed a command.** This is fixed. The run ended while the node was paused, and the command was logged as lost. It now goes on until the node has resumed, and a pause with no end fails `checks-complete`.
The test is `a_run_goes_on_for_a_command_that_waits_through_a_declared_pause` in `seedbed-sim`, which failed before the fix, and the model of scenarios has the rule.

**A list that equals the default** is taken for the default ([C16](C16-hostile-faults.md)), so only the shape `hostile` has `damage`, `spoof`, `misdeliver` and `skew`. This is open, and no fix was tried. Treating a parameter
that is set differently from one with the same value by default would make a run depend on more than its values. The default needs a word of its own instead.

**An old address that a node only compares** ([JA1](JA1-old-addresses-pass.md)) reaches no call, so nothing can observe it.
