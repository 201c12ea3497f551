# M6. A kept regression whose bug was still there was green

Status: fixed

**Found by** a tester of unchecked promises, and a reading of the manual (K48).

**How it showed.** After a `choose` was renamed, a regression only warned that it was stale. Its other route is [TB7](TB7-regressions-skipped.md).

**Cause.** A stale regression was not red, and libtest's summary was green.

**Fix.** It is red, and the message says to keep a fresh failure or to delete the file. So is one that a known failure keeps from its race. Every failure under a
regression's schedule is now shrunk and looked up in the known list, and not only the first.

To keep this rare, a schedule of 0.2.0 is no longer stale merely because the rules have changed. It stands if its stored events come again, with the same ids and times, up to something that a
node does differently, and keep their order from there to its last decision. [Stale schedules](../stale-schedules.md) has how often each kind of change makes one stale.

**Test.** `harness::a_kept_failure_is_quiet_once_fixed_and_is_red_when_stale_or_damaged`, `trials::a_regression_that_a_known_failure_keeps_from_its_race_is_red` and
`stale::a_schedule_of_other_rules_confirms_a_fix_only_if_its_events_come_as_they_did`. The first, and one other, used to expect a warning.
