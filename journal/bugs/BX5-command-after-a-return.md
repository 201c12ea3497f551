# BX5. A command to a node whose `main` has returned is logged as given, goes nowhere, and the run passes

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** linux.md: where no exit is allowed, the return "unlike a crash ... excuses nothing". scenarios.md: `command_within` "gives the command exactly once". order.md: if "an exit has the node down ... the log shows the command as lost".

**How it showed.** A server with a wrong answer leaves its loop of `while let Ok(..)` after half a second of quiet. The scenario allows no exit and no fault, and has a `never` with a witness. The command that would show the bug comes later, by `command` or `command_within`. The log reads `exited with status 0` and then `asked: 1`, with no loss, and the run passes. A signal at that line fails the run (BV4), and so does a command to a node that the scenario has taken down, or has left paused.

**Control.** The same server fails if it keeps running.

**Cause.** `Sim::signal` calls `refuse_if_returned`. `Sim::command` and the overdue commands do not, and the node still counts as up, so it is given a turn in which no thread runs.

**Fix.** Any of the scenario's commands fails `checks-complete` when it reaches such a node, whether at once, in its span or after a pause.

**Test.** Two rows of `returns::a_return_that_was_not_allowed_excuses_no_value_and_answers_no_signal` in the canaries. It was not run without the fix. The tester's case is right now.
