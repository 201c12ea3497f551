# AL1. A crash passes once the node may exit

Status: fixed

**Found by** a tester of executables.

**How it showed.** After a handled `SIGHUP`, or with `allow_exits`, programs in C and Go that read a null pointer passed 12 of 12 runs. So did an uncaught exception in Node.js.

**Cause.** A fault was forgotten once a handler took it, and where exits were allowed, any end was.

**Fix.** `seedbed-exec/src/crashes.rs` decides. A process that ends while a fault's handler has not returned fails as that fault, at its instruction. A signal of a crash is never
an allowed end.

A runtime that catches an error and exits shows only a status, which the program could also have meant. Reading its last words would be a guess that acquits.
So the statuses that runtimes use fail, unless the scenario names them with `Executable::may_exit_with`.

**Test.** `a_crash_is_no_allowed_exit`, which failed without the fix, and `a_program_that_has_recovered_from_a_fault_may_exit`.
