# U3. A run that did not finish was green if it had a known failure

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** After a known failure, a hang, a death, an incomplete search, 500,000 further entries or a missed wait all gave exit 0, and nothing
said what had not been checked.

**Cause.** A verdict did not say how far its run had got. The simulator ended a run at its limits without a mark, and the runner forgot that the
attempt had died.

**Fix.** A verdict has an [extent](../followers-and-extent.md), and a run that was cut short gives 106 under a list of known failures. The limit on
entries is gone.

After a missed wait, a failed `check` or a gate, the run goes on until its open windows and deadlines have ended. A violation in them is a later
failure. It may be only the result of the lines that never ran, such as a `heal`, but that is so of any damage, and it can be listed. Three things
cannot be judged soundly, and the report names their windows instead. A missing witness might have been brought by the rest of the scenario. A window
with no end has none to be judged to. And after an escape, a runaway or a panic in the scenario's code, the process may be half way through a call.

The first version named only those. The tester's case stayed wrong: its window ran to its end and held, because the line that provokes the violation came after
the missed wait. So the report names every window that outlasted the scenario without a violation.

It costs one more execution for a run that misses a wait while a window is open, and long runs are now followed to their end.

**Test.** `a_known_failure_does_not_excuse_a_run_that_later_dies`, `a_failure_long_after_a_known_one_is_found_and_the_counts_are_of_the_whole_run`,
`a_known_missed_wait_is_green_only_if_the_open_windows_hold`, and `open_windows_are_judged_after_a_missed_wait_and_those_that_hold_are_named`.
The independent model of scenarios has the new rule too.
