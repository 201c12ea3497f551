# MB6. A program that has jumped out of the handler of a fault is taken to be still in it

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: no answer, or a wrong failure if it then exits.

**Cause.** A thread had left a handler once it made a call with its stack pointer above the handler's frame. With glibc 2.43 its next calls are deeper than that, as they are anywhere below a large frame.

**Fix.** Its stack is followed outwards. It has left if that leads past the frame without returning through it.

**Test.** `a_program_that_is_stopped_in_the_handler_of_a_fault_passes_only_if_it_recovers`, which failed under `tools/newest-system` before the fix, and the case `probe_and_quit deep`.
