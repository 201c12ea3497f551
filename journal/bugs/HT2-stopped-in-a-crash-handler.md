# HT2. An executable's crash passes if the node is stopped while its handler is still at work

Status: fixed

**Found by** a developer, a model, while writing variants of [BT11](BT11-crash-in-a-shutdown.md). Class: wrong pass.

**How it showed.** A handler of `SIGSEGV` slept before it exited, or waited for good. The scenario ended the node meanwhile, and the run passed.

**Cause.** A handled fault was looked at only when the process ended by itself.

**Fix.** A boot that is stopped in such a handler runs on apart from the run. It passes if it leaves the handler, and is otherwise inconclusive. It cannot fail, since the end that shows the crash is no part of the run.

**Test.** `a_program_that_is_stopped_in_the_handler_of_a_fault_passes_only_if_it_recovers` in `examples/executables`, which failed before the fix. It is the first case.
