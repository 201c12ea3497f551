# TL7. A plain command to a node that a declared step had taken down for good passed

Status: fixed

**Found by** a tester of the fix of TG6.

**How it showed.** The command was logged as lost and the run passed, although a `command_within` in its place failed.

**Cause.** Only the end of a run asked whether a declared step had taken the node down for good.

**Fix.** A command or a signal to such a node now fails `checks-complete` at its line.

The tester's two other scripts still pass, and are meant to. One pauses a node, commands it and crashes it, which is how to script a command that is lost with its node. In the other a declared pause outlasts the run. A declared fault
with an end is one that a strategy could have made, and a generated workload cannot know where its commands will fall. Both commands are logged as lost, and the manual now says so beside its table.

**Test.** The last part of `a_command_or_a_signal_that_the_script_keeps_from_its_node_fails_the_run` in `seedbed-sim`. That part was not seen to fail without the fix.
