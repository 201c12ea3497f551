# C7. `sessions-sound/kept` counted as exercised where it could not fail

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node that forgot idle sessions and reported no table passed, with the rule counted 24,313 times.

**Cause.** The session's history was kept in the table's entry, and the count did not ask for it.

**Fix.** The history is kept for each pair, so the rule needs no table and also covers peers outside it. One function says whether a session
must still exist, for both the count and the failure. `sessions-sound/stale`, `upkeep-runs/pings` and `lookup-recall` count only for a node
whose events show them.

**Test.** `a_session_lasts_until_a_restart_or_the_end_of_its_lifetime`, which no longer stores the peer, and
`a_rule_is_not_exercised_where_it_cannot_fail`. The tester's case fails on 4d099a0; this test was not run against that code.
