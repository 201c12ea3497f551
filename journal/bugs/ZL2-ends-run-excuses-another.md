# ZL2. `ends_run` on one entry excused the end that another failure caused

Status: fixed

**Found by** a tester's reading of the code.

**How it showed.** Every run failed a window that it went on from, and then missed a wait. With `ends_run = true` on the window's entry alone, the result was green, and nothing after the wait had been judged.

**Cause.** A verdict said that a failure had ended its run, but not which.

**Fix.** Its extent names the check and cause of that failure. For a verdict of an earlier build, which does not, every failure's entry must say `ends_run`.

**Test.** `only_the_entry_of_the_failure_that_ended_a_run_can_accept_that`.
