# M23. A later failure vanished if its replay exceeded the memory limit

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A known failure at 1 s and a new one at 50 s gave `PASS`, under a limit that the run met and the replay of its schedule did not.

**Cause.** A later failure that could not be replayed was dropped, because "the run has failed all the same". So was one that did not recur.

**Fix.** The run is marked as cut short, and the reason names the check, so a list of known failures gives 106. A later failure whose repeat has
another log is a divergence. It costs nothing.

**Test.** `a_later_failure_whose_replay_dies_is_named`, and `no_failure_is_reported_without_a_replay_or_dropped_because_it_does_not_recur`. The tester's case was
right after this fix. [K43](K43-replay-needs-memory.md) then let its replay finish, so the run of one control failed where it had been `inconclusive`, and no longer printed the words that it looks for. The story of a run that was cut short
now names the check in those words, as 0.2.0 did at such a limit, and the unchanged case is right again.
