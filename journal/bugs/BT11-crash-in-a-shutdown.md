# BT11. A crash during a graceful shutdown passes if the crash handler ends the process with `SIGTERM`

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is what 3e6f6a98 leaves of BQ1, and passes at a2b645f4 too. The trigger is rare.

**Promise.** executables.md: "A crash fails even where exits are allowed, and even if the program's handler ends the process."

**How it showed.** The scenario sends `SIGTERM`, which the program handles. It then writes through a null pointer, and its handler of `SIGSEGV` restores `SIGTERM` and sends it to itself. The run passes.

**Control.** The same crash and handler fail if the scenario has sent no signal.

**Cause.** `has_been_sent` asks whether the scenario has *ever* sent that number, and not who sent the fatal one.

**Fix.** Any end of the process while a thread is in the handler of a fault is that fault.

**Test.** `a_signal_that_it_was_sent_excuses_no_crash` in `examples/executables`. It was not run without the fix, but the tester's case, which failed before, is right now.

`any_end_in_the_handler_of_a_fault_is_that_fault_and_no_other_end_is` adds three variants, and three programs that must pass. The fix held for all.
