# U1. A schedule that failed was reported as a pass

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** After a wrong fix that panics, or after merely renaming the check, `--adapt` printed PASS for 7 of 12 shrunk schedules, and
their kept regressions were green.

**Cause.** Another check's failure was excused if the schedule passed with its absent nodes put back. Those nodes change the ids of events,
so the duplicate found no datagram, and the pass showed nothing.

**Fix.** The excuse exists because the shrinker never saw the checks that come after the failure. So it now covers only a failure that
comes later than the stored one, and never a panic, an escape or a deadlock. If the decisions survive putting the nodes back, that pass stands. If they do
not, the small network is run without its faults: the same failure there is due to the missing nodes, and otherwise the schedule is stale. The
tester's patch only compared the counts of unmatched decisions. By reading, that would fail correct code whose later check needs all its nodes, which the test's
roll call shows. Declared steps are put back too, and `--out` saves the run that passed. An excused failure costs one or two more attempts.

**Test.** `trials::another_failure_is_excused_only_if_it_comes_from_the_nodes_that_were_left_out`.
