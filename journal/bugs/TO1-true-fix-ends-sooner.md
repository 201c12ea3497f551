# TO1. A true fix that ends a run sooner is stale for ever

Status: fixed

**Found by** a tester of the fix of TI6, which caused it.

**How it showed.** A job took 3 s, and 100 ms once it was fixed. `--adapt` called the fix stale, and its kept regression was red, if the check was an `after_each`, a monitor's alarm, a window with an opener, or a window
after a `lasting` wait. So was the fix of a busy loop in a scenario of under 10 s.

**Cause.** TI6's rule read the log alone, and excused an earlier end only after a wait that a node's entry had ended. The log does not show that the scenario had returned, that a condition opened a window, or that an alarm met a wait.

**Fix.** The simulator now reports a run's *pace*, and an artifact keeps its position in that. Each of three rules mends its own cases:

- If the scenario had returned before the failure, the new run need only get as far as that return and the windows whose ends the scenario fixed. This is for responses, monitors and busy loops.
- A window that a condition opens counts from its opening.
- A wait that an alarm meets counts as a wait.

Excusing every missed deadline was rejected, since a scenario that now ends before the trigger would pass. Adding entries to the log was rejected, since it would change every hash.

**Cost.** Endings and artifacts gain optional fields. The time was not measured. A file of an earlier release has no position, and a run of over 10,000 waits has no pace, so the log alone judges those, and such a fix is still
stale there. For the file, a fresh failure is now a remedy. The first rule gives up a little of TI6, which TO2 lists.

**Tests.** `edits::a_fix_may_meet_a_deadline_or_open_a_window_sooner` and `edits::a_fix_may_end_a_busy_loop_that_had_prolonged_the_run`. They were not run without the fix. The tester's script was wrong before it, and is right now.
