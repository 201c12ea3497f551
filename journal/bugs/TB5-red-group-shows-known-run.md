# TB5. A red group showed a run that was excused

Status: fixed

**Found by** a tester of the fixes.

**How it showed.** A group was known in one scenario and new in another. Every report showed the tolerated run as its example.

**Cause.** Examples were chosen among all runs of the group.

**Fix.** A red group takes its examples from the runs that make it red, and says how many others are known.

**Test.** `a_group_that_is_known_in_another_scenario_is_shown_by_a_run_that_is_not_excused`.
