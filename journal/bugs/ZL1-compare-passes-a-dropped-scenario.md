# ZL1. `compare` passed a night that had dropped a scenario

Status: fixed

**Found by** a tester's reading of the code.

**How it showed.** The old night ran two scenarios and the new one only the first. `compare` exited 0, though a new bug in the second could not have shown.

**Cause.** Its doubts came only from the runs that the new night had.

**Fix.** A scenario that the old night judged and the new one did not is a doubt, so the status is 106. Settings are not compared, since comparing two settings is a use of the command.

**Test.** `a_sweep_that_dropped_a_scenario_is_no_pass`.
